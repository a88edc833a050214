# A closed client's STORE gave way to its own delete

**How it showed.** After merging by lives, `commands-run/closed-stores-leave-needless-conflicts` left out about 580 of 600 transactions. They were counted and logged. The case had held on the code before.

**Cause.** A write whose client has gone gives way to another node's later `SET` or `DEL`. Under a collection's head, `State.Overwrite` named no writer, so the delete inside a `SUNIONSTORE` passed for another node's. It also took any add to a set for an overwrite, since each add raises the head's rank.

**Fix.** It takes the writer from the head, and counts only a write that leaves no earlier life showing.

**Test.** `TestAWriteWhoseClientHasGoneGivesWayToNoMereAddAndToNothingOfItsOwnNode` fails on both points without the fix.
