# A restore repeated entries to a reader

**Found by** a model-run tester of the operator's tools (row 3.8).

**How it showed.** After a backup, a `DEL`, an `XADD` and a restore, a reader got 1, 2, 3, 4, 1, 2, 3 with no error.

**Cause.** A reader was warned only of rows that a renewal had brought back.

**Fix.** The row of a run says that it was loaded, by a zero before its first number, which 0.6.0 reads as before. A reader that began in a new stream is told once before it gets such entries. So is one whose stream has been replaced by a loaded one. The ends of runs in the head could not serve: they go when a key is freed, and would also match entries that are added with old times.

**Test.** `TestAReaderIsToldBeforeARestoreRepeatsItsEntries`.

**Cost.** A reader that never had those entries gets the error too. One that began in another loaded stream still gets none.
