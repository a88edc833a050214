# An abandoned write came last, once closed connections' writes ran

**Found by** a model-run tester, who was also the second reader of [the new rules for the app port](../decisions/doubt-only-after-a-fault.md). Their author had reasoned that five losses were newly possible. All five were real, and stock clients showed a sixth. None was released.

Each row counts saved writes that an abandoned one replaced.

| How | Old guard | New rules | Now |
|---|---|---|---|
| ioredis calls `disconnect()` with a write unanswered, and another connection writes that key. No proxy, no fault | 6 of 7,200 | 79 of 600 | 4 of 7,400 |
| `sessions/proxy-hold-on-busy-node-replaces-next` | 0 of 10 | 10 | 0 |
| `sessions/proxy-lost-handshake-replaces-next` | 0 of 1 | 1 | 0 |
| `sessions/closed-pipeline-replaces-other-nodes` | 0 of 5 | 5 | 0 |
| `sessions/brief-pause-replaces-other-nodes` | 0 of 6 | 6 | 0 |
| `sessions/proxy-brief-hold-replaces-next` | 0 of 10 | 10 | **10** |

## Fixes

- **ioredis** closes only its sending side and goes on reading, so it passed for a script that waits. Its write was in the kernel first, and the other goroutine ran first. A write now asks one epoll set for connections that have closed, and lets them take their turns (`server/closers.go`). That is one system call for each request. A cache's processor time for a `SET` was 61.8, 55.2 and 53.8 µs before all these fixes, and 62.2, 56.3 and 55.5 after, side by side on four shared cores. With a connection for each `SET` it was 175, 188 and 152, and then 195, 140 and 167.
- **A forgotten key** shared one time with others, so the node believed the proxy's ack rather than refuse honest scripts. It now keeps 24 bits of each dropped key's hash, in 4 MiB in place of 0.5. Past that it refuses: by calculation 1 waiting script in 100, if 230,000 keys were written during its silence. The shared time had also dropped departed scripts' writes of new keys.
- **A lost handshake's length** was known only within a range. Linux has given it exactly since 6.7. An older kernel gets the upper bound, so a waiting script can be refused there as before.
- **Another node's write** is known only to the host. A request that has waited 10 ms in its node, and whose client has gone, now says when it was sent. The host skips a key that another node has set or deleted since (`order/departed.go`). It leaves that node's own writes out, since their stamps say nothing of when they were sent. It leaves increments out too: a script's `SET` of a busy counter must take effect. So an abandoned `SET` can still replace an increment on another node, as can any write that was already on its way to the host.

Three refusals went as well. The node follows how conditional writes and deadlines end, so a script that frees a lock and exits is no longer dropped because another app had tried to take it. A `SET` or `DEL` goes beneath a new deadline. An HTTPS client is asked with the first byte of a TLS record.

## Left

**ioredis can still lose, as often as with the old guard.** It sends its close a moment after `disconnect()` returns, so the next write can pass before it. That cause is reasoned, and was not traced. Short runs had shown no loss at all, for either build.

**A proxy that holds a write and its close for under 0.2 s.** With `--twin`, that case has a waiting script send the same bytes and FIN at the same times, and ack the same reply. The old guard refused 10 of 10 such scripts. One of the two must lose, and only the script's run has no fault. [The replaced value is now kept](proxy-brief-hold-lost-a-value.md).

More bytes would tell them apart, as the proxy fails to write the second and resets at the third. But the first three bytes of the reply are `+OK`, which a script would take for a saved write. Other replies have only one byte that is known ahead. This was not built.

**A waiting script that was silent for 0.2 s** is still refused if its machine changed the key meanwhile. It is the same pair, with a hold long enough for any client's timeout. So is one whose reply's first byte depends on the key: 5 of 200 `SET … XX` by `nc -N` on a busy counter.

**After a stop,** each of 8 callers on one ioredis or node-redis connection had one new increment doubted. A clean close after the node's own would show that the replies were read. A proxy closes so for an app that has read nothing, so that would count twice behind one. This was not built either.

**An option that lost,** on paper: answer the overtaken write `OK` and leave it out. That needs a kernel stamp on every read, and an answer made up for each command.

## Second reading (model-read)

Each case that now counts twice ran in a network namespace of its own, with the kernel's counts of packets sent again. None pauses, kills or stops the app's node.

| Cases | What the node could see | Verdict |
|---|---|---|
| `client-quick-reset-…`, `retry-tls-close-…`, `count-once/resend-outruns-close`, `count-once/resend-after-shutdown`, `count-once/resend-after-stalled-send` | No packet was sent again | The honest run stands |
| `app-busy-lookalike-…`, `apps-resend-record-…`, `count-once/resend-on-impatient-connection`, `count-once/resend-missed-by-first-read` | The same. Another node's disk or process is slow | It stands: a far host looks the same |
| `retry-break-within-10ms-…` | 2 or 3 probes for a late ack, each a duplicate, and no timeout | It stands: nothing was lost |
| `count-once/resend-after-delayed-request` | The client sent 6 packets again. On a plain listener, it and the honest run gave the same bytes, end and counts: 6 segments in, 3 out, none repeated or out of order | It stands |
| `count-once/resend-held-then-passes` | No packet was sent again, but the node's site is cut off for 1.3 s | It stands only because losing the host is not among the listed faults. A cancelled job and its next run send the same bytes in a split |

The deleted tests of resends each demanded a doubt with no such fault. Two changes had hidden a loss. `TestAClosedConnectionsWriteDoesNotStartAfterAShortStall` had covered the brief pause, and `TestAWriteThatComesWithItsClientsClose…` turned the refusal that had covered ioredis into a demand that the write runs. The new tests cover both.

## Stock clients

go-redis, redis-py, its asyncio client, ioredis and node-redis each ran 8 callers against a keeper and a cache. With their apps killed four times on one shared key, none of 18,000 increments was refused. With the node paused for 1.5 s and 4 s, killed and stopped, no total was above the calls or below the answers in 40 runs, and no run had more increments doubted than it had callers.
