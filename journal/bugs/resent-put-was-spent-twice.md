# A put that was resent with its token was spent twice

**Found by** the second reading of [the runs that look the same](../decisions/runs-that-look-the-same-clients.md), on paper.

**How it showed.** An app sent `ATOLL.ONCE id ATOLL.PUT` into a split and got no answer. It carried its token to the other island and sent the put again. Both islands could then give out the units.

The reading blamed the Go client's own retries. Those were safe: it resends only on the connection that said `UNCERTAIN`, and elsewhere asks for the outcome. The fault needed an ID that the app had chosen, in any client.

**Cause.** The token said that a write to the stock was in doubt, but not under which ID. So the host could not tell the resend from the session's next put.

**Fix.** A token names the ID of a put in doubt. The Go client adds the app's IDs when it loses a connection. A host that has no note of such an ID orders a doubt of it (`order/once.go`). From there the rules for any doubt apply: `UNCERTAIN`, until all known nodes but one have nothing that the host lacks.

**Tests.** `TestAPutInDoubtRunsInNoOtherIsland` and `TestAPutThatIsResentWithItsTokenWaitsForTheOtherIsland`. Both failed without the host's doubt.

**Cost.** If the first attempt never ran, its units wait for the heal. New puts do not wait.

**What lost.** At first the app's node added the doubt. It cannot see that the first node has told the host an exact one, so a resend inside one island would have waited for every absent site.

**Left.** A resend with no token is [a pair that looks the same](../decisions/runs-that-look-the-same-clients.md#5-a-put-under-one-id-in-two-islands). One whose token has had 128 later doubts is still open, since a node can see that a token is full.
