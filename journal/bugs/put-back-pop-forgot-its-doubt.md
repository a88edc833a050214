# A pop that was put back forgot its next doubt

**How it showed.** With splits, seed 4 of `_workers-that-close-and-repeat` ended with four jobs that no worker had had. They were only in `ATOLL.POPPED`, under a node that had never died. A case then lost a job for good.

**Cause.** A host notes no doubt of an ID that has run. It counted a run whose job had gone back, although that ID may run again. So when the second run's answer was lost in a split, the repeat ran on the other side too, even at the same node. The worker got that side's job, and its connection's note replaced the one with the first.

**Fix.** A host leaves out undone runs before it takes in doubts (`learn` in `order/once.go`). In a merge, a keeper no longer sends such a run in the place of its doubts (`order/uncertain.go`).

**Tests.** `TestAPopThatWasPutBackStillWaitsForItsNextAttemptInDoubt`, and the case `clients/pop-that-was-put-back-forgets-its-doubt`. Both failed before. No test is aimed at the keeper's part.

**Left, from reading.** If the putting back and the second run both fall just before a split, the other side has only the first run, and answers a repeat with its job. If the second run took another, that one can be lost.
