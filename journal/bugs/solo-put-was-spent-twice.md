# A put that a solo node had saved ran again in another island

**Found by** [the third audit](../decisions/third-audit-of-the-round.md), on real processes.

**How it showed.** A truck with `--solo` had a slow disk, and answered `UNCERTAIN` to a put of 10 that it then saved. The app carried its token to the yard and resent the put. The yard ran it, and a stock of 12 gave out 22. With two nodes on the truck, the resend waited.

**Cause.** Two rules took it that one absent node has saved nothing of its own: the doubt of a resent put (`order/once.go`), and the refusal for a token that has dropped its doubts (`order/claims.go`). A solo node runs no other node's requests, but it does run its own apps'.

**Fix.** Both rules count a solo node as an island. For a put, that includes one that is back and has yet to answer the roll.

**Tests.** `TestAPutInDoubtOnATruckRunsInNoOtherIsland`, and the solo half of `TestNoNumberOfLaterDoubtsLetsAWriteUndoItsSessionsNext`. Both failed before.

**Cost.** A process does not know whether a node that it has never seen is solo. So after the host restarts while any one node is away, these two kinds of write wait for that node, as they do for two.
