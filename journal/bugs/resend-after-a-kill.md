# A resend counted twice after its node was killed

**Found by** a model-run tester with a record of all requests (`test/cases/count-once/increment-resent-to-another-node.py`). The manual admitted it.

**How it showed.** An `INCR` is saved, and its node is killed before it answers. The client connects to the restarted node and sends it again, as ioredis does at its defaults. The counter is 2.

**Cause.** The [guard against resends](../decisions/resend-guard.md) lived in the process's memory.

**Fix.** Before an increment starts, the attempt that a kill would leave goes to a file in the folder (`server/attemptfile.go`). The next process takes those as abandoned. The file is not synced, and has a goroutine of its own. An increment waits for it for 100 ms at most, and only once while a write hangs.

**Tests.** `TestAResendIsKnownAfterAKill`, `TestAHungDiskHoldsUpOneIncrement` and `test/cases/count-once/resend-after-kill.py`. In one run each with 450 overlapping calls, go-redis, redis-py and ioredis at their defaults counted 5 twice before, and none after. node-redis does not resend.

**Cost.** Two writes to the page cache for each request with a plain increment, shared among connections. With `redis-benchmark` on four busy cores, that was within the noise: 11,000 to 12,000 `INCR`s a second at `-c 50`, against 8,000 to 14,000 before, in three runs each. After a kill, a client that does not resend gets one `UNCERTAIN` if its next increments equal those that it lost.

**Options that lost,** on paper.
- A mapped file needs no system call. But a page fault on a hung disk would stop the whole process, and a full disk would end it.
- A sync would cover a power cut, and add one to every increment.
- The key's own state names its last writer, but not whether that write was answered.

## What no node can tell apart

A model-run tester of apps tried to refute each claim below. The pairs of runs do look alike, but `UNCERTAIN` is true in both, so a node needs only a cheap reason for doubt. Its verdicts follow each claim.

**Another node.** X and Y serve one machine, and the counter is 0.

1. An app sends `INCR k` to X. It is saved, and X dies before its reply. The library sends `INCR k` to Y. The right total is 1.
2. An app sends `INCR k` to X. It is saved, and X replies and dies before its next packet to the mesh. The app calls `INCR k` again, on Y. The right total is 2.

Y and every other node get the same bytes at the same times. Only X knew whether it had replied. Y could say `UNCERTAIN` in both, if each request carried its client's address and digest to the host, and each node later said which it had answered.
That is a note for every increment, and still fails when Y is across a split from the host that saved the first. It was not built. The claim stands across a split. Within an island it is a matter of cost.

**A power cut** is the same two runs, with Y as X after its reboot. This can be fixed: a node can know that its machine has rebooted, and doubt each connection's first increments for 15 s. That was not built, since it would drop every client's first counts after each reboot, and few clients hold a resend for so long.

**A reply that left in time.** X replies, and the client's kernel or a proxy acks it. Either the app reads it and calls again on a new connection, or it never sees it and resends. X sees the same packets behind a proxy. For a direct client that was wrong: one that closes with a reply unread sends a reset. Jedis always does, but `CLIENT SETINFO` names the library. A rule by library was not built, so an app that is paused with its reply unread still counts twice.

The tester also found two double counts with a plain signal, which are fixed: [a reply that was never sent](resend-after-a-quick-break.md), and [one that was never acked](restart-forgot-undelivered-reply.md).

`ATOLL.ONCE` tells all of these apart, since the app names its call.
