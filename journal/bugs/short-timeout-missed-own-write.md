# With a short timeout, a new connection missed its app's write

**Found by** [the fix for reconnecting](reconnect-missed-own-write.md), which left it open.

**Cause.** If `--timeout` was under the round trip to the host, no proof could come in time. The node then took both ways to be equally long, so that it could serve the read.

**Fix.** That guess is deleted. The first read gets `STALE`, and the next on its connection is served once the proof has come.

**Test.** The case `short-timeout-misses-own-write` missed 10 writes of 10 without it. `first-read-outlasts-timeout` had demanded the guess. It now demands each answer within the timeout, and the value by the second read.

**Cost.** On such a node, an app that opens a connection for each read needs a token, or a longer timeout. No write could be confirmed there in time anyway.
