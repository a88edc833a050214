# The app port doubts a command only after a fault that its node has seen

**Problem.** Over many rounds the guard against resends had gained a rule for each double count. Those rules fired on healthy nodes. Model-run testers found that an app's restart cost 5,900 new increments, that each cancelled call cost another worker one, and that half of a script's `MSET`s were never saved. The guard also took about 13% of a cache's processor time.

**Decision.** With no fault, every command runs. `internal/api/guard` replaces the rules of [the resend guard](resend-guard.md), [quick breaks](../bugs/resend-after-a-quick-break.md) and [closed connections](../bugs/closed-write-runs-late.md). Nothing now depends on whether a client is a library, how long it waited before it closed, or which write led its pipeline.

## Resends

Each connection has a *trail*: the digests of its latest increments. A trail can be claimed only if a stall, a retransmission, a kill or a stop met an increment whose reply is not acked. A resend is input that starts with the end of a trail. The old code listed the places where a pipeline might have begun. One string search replaces those lists.

- **A pool after a dropout** was refused because a connection that came back claimed the trail of one that had not yet. A trail whose connection is still open can now be claimed only by one that has never counted.
- **Small parts, and unread replies.** A trail keeps answered increments until its connection has been quiet for 0.6 s. A client that waits for each reply sends only one increment while the node waits, so it matches none of them.
- **A power cut** loses the unsynced log. A synced file has a bound on the unanswered increments in each of 64 groups of digests. It changes only when a bound doubles, or falls after 10 minutes. I began with 16 groups, and in `count-once/power-cut-counts-twice` an honest increment of another key then took the resend's place. With 64 that is four times rarer, and still possible.

**More than the unanswered ones can be doubted,** in two ways. A client that sends without waiting cannot be told from one that has left its replies unread, so its last 0.25 s count: 80 increments after a stop in `commands-run/steady-counter-refused-for-its-lifetime`. And after a power cut each group's bound is a recent peak, rounded up.

## Clients that close

A write that comes with its close matters only if another connection of that machine has written its key since. The node first looks that up in memory, and asks the kernel only if so.

| Step | A script's `SET`s of a busy counter that took effect, of 100 |
|---|---|
| Before | 32 to 40 |
| A rival counts from when it was sent, by the kernel's stamp on a connection's first input | 81 and 89 |
| Increments that got ahead are added again on top of the `SET` | 100, three times |

A script that waits (`nc -N`) and an app that has cancelled send the same packets, and need opposite orders. Only a byte of data tells them apart. Urgent data [hung proxies](../bugs/cancelled-write-ran-late.md), so the node sends the reply's own first byte early.

**After a stall** the unstarted writes of a client that has left are still dropped. I first ran them, and then saw that the app has had time to save its next write on another node, which this node's table does not show. A ceiling in the past would let the host judge that, but a node refuses such a request. The same goes for an increment that comes with its close after lost packets.

**Left, on purpose.** A proxy acks that byte for a client that has gone. If the node always believed the ack, a write that was held up behind a proxy, with its close, would replace the app's next. That is not lost today. So a waiting script still gets `TRYAGAIN` if it was silent for 0.2 s and its machine wrote the key in that time. It also does if its reply's first byte depends on the key.

A departed client's write is still left out, with no overwrite to hide it, if what got ahead was an increment and its own value is text, a new deadline, or a write that then failed.

**Newly possible.** Behind a proxy, the ack is believed in three cases that the honest runs need: a silence of under 0.2 s, a key that the node has forgotten, and a rival from over a second before a handshake that lost a packet. An abandoned write can then replace its app's next. So can one that waits behind its own pipeline, or through a pause of under 250 ms, if its app moves to another node with no token. A tester then showed all five, and [all but the first are fixed](../bugs/abandoned-write-came-last.md). That entry also has the second reading of the table below.

**Options that lost,** on paper.
- Having each write wait for closed connections that are still unread gives the true order. It costs a system call for each write, and does nothing for a write that the network holds up.
- A ceiling at the time of sending needs no table, but lets any machine's write displace a script's.
- A log in a mapped file needs no system call, but a page fault on a hung disk would stop the process. One in `/dev/shm` would outlive its folder.

## Cost

Processor time of a cache for each command, in µs. Old and new ran side by side on four shared cores, three times.

| Load | Old | New |
|---|---|---|
| `INCR`, 50 connections | 89.9, 84.4, 73.6 | 70.9, 66.2, 60.5 |
| `SET`, 50 connections | 71.0, 60.1, 51.1 | 70.5, 58.7, 49.5 |
| `INCR`, 75 a second, with the node's idle work | 1287, 1241, 942 | 1225, 1142, 860 |
| `SET`, the same | 1133, 1083, 983 | 1177, 1113, 1008 |

Two earlier pairs ran one after the other on a busy machine, and varied by more than any of these differences.

It is not nothing. To outlast a kill, an increment still waits for one write to the page cache, which connections share, and a later one says that it was answered. A connection that counts is also asked for its acks, at most 22 times a second.

## Resends that now count twice

In each, the node sees no stall of its own and loses no packet. The honest run gives it the same bytes at the same times, and there both increments must count. A slow host looks to a node's clients as a satellite does. The scripts stay in `test/cases/open.txt`, and `ATOLL.ONCE` makes each count once.

| Case | What the node gets | The honest run |
|---|---|---|
| `count-once/quick-reset-resend-counts-twice`, `count-once/tls-close-counts-twice` | `INCR`, a close or reset 0.1 s later, and that `INCR` on a new connection | A task is cancelled, and another counts (`commands-run/cancelled-call-refuses-another`). TLS adds the same alert to both |
| `count-once/break-within-10ms-counts-twice` | Increments every 2 ms, a close with none answered, and the same again | A job that counts on those keys is ended and started again (`commands-run/app-restart-refuses-increments`) |
| `count-once/resend-outruns-close`, `count-once/resend-missed-by-first-read`, `count-once/resend-held-then-passes` | A pipeline, a close after 0.7 or 0.8 s with no reply, and that pipeline again | A job's deadline ends its call, and its next run sends the same commands (`commands-run/same-scripts-dropped`, with a later exit) |
| `count-once/busy-lookalike-takes-resend`, `count-once/resend-record-taken-by-lookalike`, `count-once/resend-on-impatient-connection` | The same, beside another connection's calls | The same, beside that other app |
| `count-once/resend-after-shutdown` | `INCR`, a shutdown and close near its reply after 0.75 s, and `INCR` again | A caller gives up at its deadline, or resets after its reply (`commands-run/reset-close-refuses-next-increment`), and the next one counts |
| `count-once/resend-after-stalled-send` | Parts of a list of increments 0.9 s apart, a close, and then the whole list | A job that never reads its replies is ended early, and its next run counts on every key. The case pauses its sender, and drops no packet |
| `count-once/resend-after-delayed-request` | After a silence, `INCR` with a close, and later `INCR` | `(sleep 3; echo INCR beds) > /dev/tcp/…`, and then another script. Only the client's packets were lost, so the node sent nothing again |

## A wrong guess

I first counted an increment as answered once its own reply was acked. Under the race detector's slower timing, a resend's refusals were acked while its last `SET` still waited, and the third attempt ran. A connection's last increments now stay unanswered until it owes no other reply.
