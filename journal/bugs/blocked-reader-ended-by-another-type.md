# A blocked `XREAD` ended if its key had another type for a moment

**Found by** a model-run tester of reports (`test/cases/reports/blocked-xread-ended-by-another-type.py`).

**How it showed.** `SET`, `DEL` and `XADD` of its key gave the reader `WRONGTYPE`. In Valkey it gets the entry.

**Cause.** Each later try passed on its error, as the first does.

**Fix.** A later try takes `WRONGTYPE` for no entries, which is true of a key that is no stream. A reader of several keys still gets the error if another may have entries for it, as in Valkey.

**Tests.** `TestABlockedReaderWaitsOutAnotherType`.

**Cost.** None.
