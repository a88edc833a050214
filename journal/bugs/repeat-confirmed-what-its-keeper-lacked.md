# A repeat confirmed a write that the same connection could not read

**Found by** a model-run tester of the clients.

**How it showed.** In a merge, a repeated `RPUSH`, `LPOP`, `XADD` or script got its first answer. The next read lacked the write, until the merge ended.

**Cause.** A repeat logs the states of its steps' keys, for the app's keeper. That leaves out the rows that the host had picked.

**Fix.** In a merge, a request under an ID says what its keeper holds. If that lacks the first run, and a step works on a collection as a whole, the repeat gets `UNCERTAIN`, as it does while the host lacks the run. The note of an ID does not name the rows, so they cannot be sent instead.

**Cost.** Such a repeat waits for its own site's parcel.

**Test.** `TestARepeatIsAnsweredOnlyOnceItsKeeperShowsTheFirstRun`; the case `repeated-write-is-missing-from-own-read-in-a-merge`.
