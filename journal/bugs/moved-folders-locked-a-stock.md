# Folders that were stopped and moved locked a stock

**Found by** a model-run tester of clients. It was caused by [giving a copy its own identity](copied-folder-answered-for-its-original.md), and was never released.

**How it showed.** Three nodes were stopped politely in turn, their folders were copied to a new place, and all were started. The second was unaccounted for, and `ATOLL.TAKE` gave `NOSHARE`.

**Cause.** A copy writes its original off only if `meta` says that it was stopping. A node with no heir exited in the pass in which it announced the stop. A trace showed it encode the stopping state, and the copy then read the running one: the exit waits only for disk jobs that have begun.

**Fix.** A node is not relieved until `meta` has the last state that it announced. The rule for copies is unchanged, so a copy of a running folder, or of one that has run since, still leaves its original unaccounted for.

**What would have failed.** A last save in the member's `Close`. The program never calls that, so that a hung disk cannot hold up its exit.

**Tests.** `TestAStockIsWholeAfterEveryNodeIsStoppedAndMoved`, and the case `operating/moved-folders-lock-a-stock`.

**Cost.** A stop waits for one or two writes of `meta`, within the same limit of 4 s. If the disk fails or takes longer, the stop counts as a crash, and a copy then needs `atoll forget --lost`.
