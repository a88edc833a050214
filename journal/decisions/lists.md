# Lists are rows named by their pushes

**Problem.** No job queue ran: Celery, RQ, Sidekiq and Node-RED each failed at their first `LPUSH`. Lists had been refused because both sides of a split can pop one item, which `ZPOPMIN` and consumer groups already allowed. They had to come with no new merge rule.

## The name of an item

| Option | Verdict |
|---|---|
| An index, one past the list's end | Not built. Two islands give one name to two items, and a name that is used again meets the tomb of its last item. |
| A sorted set of unique members, with the index for a score | A proxy did this in a field trial. It needs two trees, and a push needs the list's present end, so it would wait in each merge. |
| The push's stamp and record, mirrored for the left end | Chosen. It is unique, never changes, and sorts both sides' pushes by time. |

The head already has the highest rank of any item, and a push is stamped above that. So it goes beyond items that have yet to arrive, whatever the clocks say. `TestAListKeepsEveryPushEveryRemovalAndEachSidesOrder` covers that, with hosts whose clocks go back.

A name is 28 bytes of text, so that exports and conflicts can show it. In binary it would be 20.

`LINSERT` halves the room between two names, and appends the same tag. I first reused a neighbour's stem, which keeps a run of inserts at one spot short. But random inserts then grew by 28 bytes a level: 168 bytes after 111 inserts. With halving alone they stay under 68 after 3,000, and a run grows by a byte in four inserts. At 4 KiB, about 16,000 in a row, the insert is refused. Renaming the neighbours would end that, but a pop on the other side of a split would then miss its item.

## One new op

Pops, `LREM` and `LTRIM` are the `Remove` that sorted sets use, so they wait for a merge and show their rows in the same way. `Push` is the only new kind. `LSET`, `LINSERT` and `LMOVE` are a `Select`, and a `Push` that goes by what that has found.

`LMOVE` pushes before it removes. The other order ends the life of a list of one item that is turned, and its deadline with it.

## Blocked clients

| Option | Verdict |
|---|---|
| The host pops for a waiter as soon as an item comes | Not built. It cannot know that the client is still there, so each closed client and crashed node would swallow a job. |
| Every client tries at each notice, as a stream's readers do | Not built. The nearest node always wins, and a push costs a write for each idle worker. |
| Each client tries for itself, and the host only says whose turn it is | Chosen. |

The host's lines are in memory, and a wrong one costs only a wait or a turn. The host gives out the places, since a far node's clock is behind by its way from the host.

A line that is strictly served one by one would give one job for each round trip of its farthest client. So those ahead have the first pick for 0.1 s, and after that only have items kept for them. Newcomers skip the first rule, or busy workers would keep each other in a queue.

At first each try gave its client the first pick anew. A burst of 192 jobs for as many clients on four nodes, across 60 ms, then took 1.16 s. Without that it took 0.58 s (one run each, on a crowded machine).

I also thought of letting the third in line take the third item at once. A client of a crashed node would then pin the oldest item while later ones pass, and a single worker would get its jobs out of order.

A client can close while its pop is on its way. The node then sends the reply's first byte, as it does for other writes, which tells a closed client from one that has only closed its sending side. It puts the item back under its old name.

## A pop in doubt

Six workers on three nodes took 2,864 jobs through six faults. Seven were lost, all to a `BRPOP` that had ended `UNCERTAIN` when a cache's keeper was killed or paused. The three splits lost none, and I took that for a rule, since each side still has the job. The next run lost two: a far worker's pop had taken a job that was pushed just before the cut, and so had never reached its side.

| Option | Verdict |
|---|---|
| Every blocked pop under an ID | Not built. Its note keeps the job for 11 minutes, so 150 jobs of 1 KiB a second would fill the island's room for IDs. An app can still ask for it. |
| A move to a hidden list, and a second write once the reply is sent | Not built. It would also survive the node's crash, at over twice the cost of every job. |
| The host remembers each connection's last job, and the node asks for it and puts it back | Chosen. It costs no write unless there is a doubt, and lasts until the host's process ends. The node asks each new host, until the mesh has been whole for a minute. |

At first the client got the `UNCERTAIN`, and a `TRYAGAIN` if its time ran out in an election. An idle Celery worker then ended in every split, since it polls each second and takes any error reply for fatal. A pop that is undone has taken nothing, so it now goes on waiting. The price is that the loss which is left, when the host is gone too, shows only in the node's log.

## Cost

`BenchmarkQueue` times a host's and a store's work on a push and a pop of 100 bytes, each in a batch of its own. These are three runs on a crowded machine, so only a run's ratios count.

| Items in the list | µs | Allocations |
|---|---|---|
| None, so each push begins a life | 236, 239, 120 | 269 |
| 10 | 128, 136, 48 | 125 |
| 1,000 | 128, 135, 64 | 133 |
| 1,000,000 | 141, 108, 67 | 133 |

The floor is two writes of a row and a head, about what two `HSET`s take. It has not been profiled or tuned. An idle queue pays double, for the lives in its head.

On real processes with one node dead, 232,000 jobs went through a queue in 70 s. The store stayed between 1.9 and 2.5 MiB, since popped places are [freed while nodes are away](freeing-while-nodes-are-away.md).

## Left

- The job of a plain `LPOP` that ends `UNCERTAIN` is lost. A blocked pop's [is now kept](pops-keep-their-jobs.md), which replaced the host's memory above.
- In a merge, pops of a large list wait until the host and the app's site have its rows. With 33,000 items, 5,000 pushes on each side and 60 ms, blocked pops waited up to 1.75 s. A pop needs only one end, so it could ask for just that.
- A list that is turned in one island and popped in another keeps that item; see [what would end that](turned-lists.md).
