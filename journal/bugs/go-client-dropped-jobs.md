# The Go client dropped jobs (2.1, 2.11)

**Found by** model-run testers of the clients and of limits.

**Seen.** A worker with a deadline of 1 s lost 5 of 12 jobs, with no fault. A group's reader lost entries so too. Once the IDs were full, each lost connection lost a job. An idle worker stalled for 15 s at a split, and a pop under the app's own ID left a healthy node after 3 s.

**Cause.** A call whose context had ended stayed blocked in the background for 0.3 s, and dropped its answer. A refused ID was left off. A turn in doubt held up the call. Turns were not made for a pop inside `ATOLL.ONCE`.

**Fix.** When the context ends, the client closes its sending side, and the call waits for the node's answer. A pop always has its ID. A turn in doubt goes into a pool, and later turns of the same command ask about it. See [the decision](../decisions/workers-wait-in-lines.md).

**Cost.** Such a call can return up to 0.3 s after its context has ended. A pop is refused while the island has no room for IDs.

**Tests.** `client/pops_test.go`, `TestAPopKeepsItsIDThoughTheIslandHasNoRoomForIt`, and the cases `jobs/go-*` and `jobs/idle-go-worker-stalls-15s-at-a-split`.
