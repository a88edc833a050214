# The Go client left a healthy node, and stayed on one that could not serve it

**Found by** a model-run tester of clients (`test/cases/clients/go-blocking-read-drops-healthy-node.py`, `go-subscriber-stays-on-cut-off-node.py`, `go-limited-user-never-reads-in-a-hurry.py`).

**How it showed.** A `BLOCK` of 5 s ended uncertain after 3 s, and moved the client. A subscriber on a node that was cut off heard nothing, for good. A user with a key pattern and short deadlines never read.

**Cause.** The client judged a node by signs that did not fit the call: silence for a blocking read, `PING` for a subscriber, and a key of its own for any user.

**Fix.** A long `BLOCK` waits in short turns, with `$` fixed at the start. A subscriber also listens to the node's status, which now needs no right to a channel. While that is stale, it asks whether the node has a host, and moves only if another has one. A probe that is forbidden goes again with the stopped call's own read or key.

**Tests.** `TestABlockingReadOutlastsTheTimeForAReply`, `TestASubscriberLeavesOnlyANodeThatHasNoHost` and `TestCallsOfALimitedUserGetPastTheFirstRead`.

**Cost.** A blocked reader sends a command every 0.75 s. A subscriber has one more pattern, and asks its host once a second while its node is stale.
