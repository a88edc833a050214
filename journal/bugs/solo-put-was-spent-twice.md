# A put that a solo node had saved ran again in another island

**Found by** [the third audit](../decisions/third-audit-of-the-round.md), on real processes.

**How it showed.** A truck with `--solo` had a slow disk, and answered `UNCERTAIN` to a put of 10 that it then saved. The app carried its token to the yard and resent the put. The yard ran it, and a stock of 12 gave out 22. With two nodes on the truck, the resend waited.

**Cause.** Two rules took it that one absent node has saved nothing of its own: the doubt of a resent put (`order/once.go`), and the refusal for a token that has dropped its doubts (`order/claims.go`). A solo node runs no other node's requests, but it does run its own apps'.

**Fix.** Both rules count a solo node as an island. For a put, that includes one that is back and has yet to answer the roll.

**Tests.** `TestAPutInDoubtOnATruckRunsInNoOtherIsland`, and the solo half of `TestNoNumberOfLaterDoubtsLetsAWriteUndoItsSessionsNext`. Both failed before.

**Cost.** A process does not know whether a node that it has never seen is solo. So after the host restarts while any one node is away, these two kinds of write wait for that node, as they do for two.

## A node that is made solo while away

The others had last seen the truck without the flag. To them a truck that is dead and one that has been given `--solo` look the same, so both rules now wait for any node that the session has used.

Refusing such puts on the truck until it had announced its flag was the other way. It would not do: a host that was away during the announcement would still have the old word.

**Cost.** A put that is resent with its token, after its node has died, stays `UNCERTAIN` until that node is back or forgotten. It used to run if no other was away.

**Test.** `TestAPutInDoubtOnATruckThatIsMadeSoloWhileAwayRunsInNoOtherIsland`, which was an expected failure.

## A token from IFLOST

That token is made before the put, and so named no ID. It now stands for any, for as long as one may be resent. The other island cannot tell the resend from a new put of that session, so it refuses both, with `TRYAGAIN`. An `UNCERTAIN` would have put a new ID in doubt until the heal. The refusal ends after 11 minutes, or once the nodes that could have run the put have answered the roll. The Go client names its IDs itself, and is not affected.

| Also considered | Why not |
|---|---|
| `IFLOST` takes the IDs that will follow | The default would stay wrong. |
| Run the put, and lock its units | The refusal moves to the takes, and lasts until the heal. |

**Tests.** `stocks/put-resent-after-a-lost-connection`, which was an expected failure, and `TestAPutWhoseConnectionWasLostRunsInNoOtherIsland`.
