# Scripts shared one TIME

**Found by** a model-run tester of plain use (`test/cases/plain/same-time-lets-all-through-a-limiter.py`).

**How it showed.** A limiter of 10 that logs each request under `TIME` let 100 of 100 through.

**Cause.** The clock has milliseconds, and a batch has one reading.

**Fix.** Each reply is at least a microsecond after the last one of that node's commands, or of that host's scripts.

**Test.** `TestTimeNeverGivesOneMomentTwice`.

**Cost.** `TIME` runs ahead while it is asked over once a microsecond.
