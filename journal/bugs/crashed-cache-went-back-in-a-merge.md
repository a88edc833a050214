# A cache that had crashed went back during a merge

**Found by** one seed of `TestASiteThatRestartsAsAThinLinkDiesShowsNothingOlder`, after a change of timing.

**How it showed.** A cache showed a write through a far keeper, crashed, and started in a split. It rightly refused. At the heal it met the host, and gave the older value until the merge had ended.

**Cause.** Meeting a lender or a leader ended its wait, since the barrier then names their records. But in a merge a read may miss records that were not due when the node left, and the host said so of these. They had been shown all the same.

**Fix.** The node inherits those records as a floor, but for the ones that its lenders still await (`role/member/lenders.go`). A read that was sent before that meeting, and answered after it, had no such floor. It is now judged as if the wait had gone on.

**Test.** `TestACacheThatCrashedDoesNotGoBackWhileAMergeBringsWhatItShowed` failed before.

**Cost.** Such a cache refuses until its keeper has merged.
