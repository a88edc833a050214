# A second import passed half a stream

**Found by** a model-run tester of assumptions, and two others (row 3.3).

**How it showed.** After a cut, a run with `--keep-existing` exited with 0, and left 999 of 5,000 entries.

**Cause.** Nothing told a part from a value that must be kept.

**Fix.** An unfinished list or stream has a deadline that says so.

**Test.** `TestASecondRunFinishesWhatItMustOtherwiseKeep` and `TestASecondRunKeepsWhatAppsHaveAddedToAPart`. The case now interrupts the writing, since no second connection to the server is left to cut.

**Cost.** Such a key does not expire until a run finishes it.
