# An uncertain write undid its session's later `PERSIST` or `EXPIRE`

**Found by** a model-run tester with a record of all requests (`record/uncertain-write-undoes-later-expire`).

**How it showed.** A split left `SET booking ann EX 5` uncertain. The app saved `PERSIST booking`. After the merge the key was gone.

**Cause.** A change of deadline keeps its base, so the newer base won. On one base, the longer deadline won.

**Fix.** It [pins](../decisions/pins.md) its key. So does a `PERSIST` that finds no deadline.

**Tests.** `TestNoWriteUndoesItsSessionsNextInAMerge` and `TestAWriteAfterADoubtMergesWithOthersAsUsual`.

**Cost.** Another app's `SET` from before the floor goes to the history too.
