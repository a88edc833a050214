# A quiet keeper with many hashes froze every two minutes

**Found by** a model-run tester of the operator's tools (`test/cases/ops/quiet-keeper-with-many-hashes-freezes.py`).

**How it showed.** With 1.5 million small hashes and no fault, each keeper stood still for 2 to 3.4 s, and its links dropped.

**Cause.** A garbage collection made the node look busy, so its loop asked for more threads. That call waits until the collection has ended.

**Fix.** Another goroutine makes the call.

**Test.** `TestTheLoopDoesNotWaitForAChangeOfThreads`.

**Cost.** None known.
