# The verdict on a dead host waited for a slow node's stall

**Found by** `TestSlowNeighboursDoNotDelayAFailover/400ms`, seed 2. The next epoch came after 1.2 s, and not 0.5 s.

**Cause.** A host gets the longest round trip through any node that still names it. A starved node's links had come up again during a stall, so each had 384 ms for its cost, and the way through it took twice that.

**Fix.** The round trip through a node that says it is slow counts for 100 ms at most (`view/verdict.go`). That seed now takes 0.72 s.

**Test.** `TestAVerdictWaitsForALongLinkButNotForASlowNodesStall`.

**Cost.** A live host whose last link is a long one, to a slow node, may be replaced.

**Left.** The wait stands until the node has found that it is slow.
