# A write on one connection replaced a later one on another

**Found** by reading the write path for the mistake behind [a closed connection's write](closed-write-runs-late.md). A model-run tester of clients showed it on real processes in the same hour (`test/cases/sessions/pool-uncertain-replaces-saved.py`).

**How it showed.** A cache's keeper is paused. `SET k old` is `UNCERTAIN`, and `SET k new` on the pool's other connection is `OK`. The keeper wakes, and `k` is `old`. An election did the same with no pause: a new write skipped the replay of held ones, and passed an older write to its key.

**Cause.** A node kept order and floors for each connection. An app's pool is many connections.

**Fix.** A write now belongs to lanes: its session's, and its node's for each of its keys (`order/lanes.go`). The replay takes a favoured write's whole lanes along, and a cache changes source lane by lane. A node's floors are by key, in place of by session, so they also no longer lift a pipeline's other keys. Increments may still pass each other.

The same reading found that the answer `UNCERTAIN` from a stuck loop gave the session no floor. It does now.

**Tests.** `TestANodesWritesToAKeyKeepTheirOrderAcrossConnections` and `TestAWriteThatAStuckLoopLeftUncertainGivesItsSessionAFloor`.

**Cost.** A cache hashes each key that it writes. When it changes keeper, a write waits for the old keeper's answer to any write of that key.

**Options that lost.**
- The host could refuse an overtaken write, as it does for tokens. A polite handover would then fail writes to busy keys.
- Dropping the held writes of a closed connection misses those that wait on a cache's keeper, which cannot see the socket.

**Second round.** A model-run tester of the fix saw 2 to 4 of 19,000 HTTP writes to a busy key fail in a polite restart of the host (`test/cases/operating/http-write-fails-in-handover.py`). Each HTTP request had a session ID, so a new host refused it if the last had written its key since it was sent. I take it that lanes hold more writes across the handover, but did not trace that. A request with no token cannot have moved, and now has no session at the host (`TestOnlyARequestFromInsideThatBringsATokenHasASession`).
