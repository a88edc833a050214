# How workers wait

**Problem.** Idle workers were costly twice over. On the node, each heard of every job. In the Go client, each sent a pop under a new ID every 0.75 s, so saving a nil under its ID would have let 1,000 idle workers use up an island's IDs.

## On the node

| Option | Verdict |
|---|---|
| A watcher for each connection, of which only the first acts | The old design. Each job woke 6,000 connections, and about 1,000 of 1,500 pushes were saved in 15 s. |
| Only the first connection has a watcher | Not built. Each job would begin a new watch, and a look at the host to cover the gap. |
| The line has the watcher | Chosen. All 1,500 were saved, and the slowest took 0.1 s. |

A served client calls as many more as it has left members. At first that had no bound. In a burst of 400 for 1,000 workers on three nodes, one node then sent 333 tries, nearly all were told to wait, and the second job came after 0.8 s. One run of two still passed early workers. Now a line calls 16, and more as they are served. The tenth job came after 0.25 s, and the last after 1.2 to 1.5 s, against 1.5 to 1.6 s. Those are three bursts each, on a crowded machine.

A line that gets no answer for a second calls twice as many, up to 64. So a stuck client holds up no other for long. A new host still has every client look once, to learn its place.

## In the Go client

| Option | Verdict |
|---|---|
| One long pop, with a heartbeat on another connection | Not built. A write may not outlast its ceiling, and a move to another node waits for all calls. |
| One ID for all turns | Not built. A look that is lost in a split puts that ID in doubt, so the worker stalls. Leaving out the guard needs a mark that tells a turn from a replay. |
| A new ID for each turn, whose nil is not saved | Chosen. The node knows such an ID by its form and its ceiling, so released clients use no IDs either. |

A pop under the app's own ID must have its nil saved. So it is sent with all its time, and the node ends each turn at the ceiling.

A turn in doubt does not hold up the next. Its ID goes into a pool, and any later turn of the same command asks for its outcome, and replays it if it was saved. So a job that a proxy has acknowledged and dropped still reaches the app, if that calls again within five minutes.

Closing at the deadline was the first plan. But the kernel may have acknowledged a reply that the client has not read, which earns a receipt. Closing only the sending side has the node answer at once, with the job or with nil.

## Cost

Thirty workers on three nodes drained 20,000 jobs of 100 bytes with `BLPOP`, on four cores of a crowded machine. The three programs ran in turn, three times.

| | Pops a second |
|---|---|
| 0.6.0 | 2,280, 3,713, 4,369 |
| These changes and the queue of errands, on takings | 3,845, 4,391, 5,031 |
| With holds too | 2,905, 3,644, 4,272 |

The noise is larger than the differences.

## Under faults

Twelve Go workers at a far site took from two queues for 45 s, with deadlines of 20 to 1,520 ms. In two runs their nodes and the host were killed, and the link failed one way.

| Round trip | Faults | Jobs | Missing, doubled or listed | Calls that ended `ErrUncertain` |
|---|---|---|---|---|
| 100 ms | No | 189 | 0 | 0 |
| 400 ms | No | 87 | 0 | 221 |
| 100 ms | Yes | 219 | 0 | 104 |
| 100 ms | Yes | 215 | 0 | 125 |

## Left

- If the host is over 0.3 s away, a call whose context ends during a try gets `ErrUncertain`, with no fault.
- An idle Go worker still costs the host a look every 0.75 s.
- A turn of `BLMOVE` that is in doubt holds up its call, as before, since its item is in a list.
