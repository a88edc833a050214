# An overload ends when its cause does

**Problem.** On workloads that it was not tuned on, and on `tidewater` when the machine was short of processors, the mesh saved under a tenth of its writes for 40 s and more.

## What kept it down

A build with counters gave a line a second from each node: each stage's wait, and each refusal by its reason. Real runs had 15 to 200 processes on 3 to 18 cores of a machine whose speed varied by half within minutes. So they show causes, and only the simulator ranks designs.

| Cause | How it showed |
|---|---|
| **Nothing bounded how long an answer takes.** A keeper's patience and its flight both grew with the time of answers, and a write in the first quarter of its life was always sent. Credit sees links and the host's inbox, but not the sockets, the standby's round or long passes | In the simulator the host ordered 6,000 to 12,000 writes a second, and none was saved: answers took 2.5 s. Each uncertain `SET` came back. On 200 real nodes, answers took 2.1 s after a heal |
| **Nobody called it an overload.** The keeper's decision needs writes to pile up at the keeper, and they all left at once | On 72 real nodes at 2.5 times their load, up to 6 of 70 nodes said so, while 10,000 answers a second were uncertain |
| **A quick refusal brings its app straight back.** Apps that try for 10 s keep ten seconds of the excess in play | 100,000 refusals a second, at 12,000 new writes |
| **A hot key cut a cache's reads to about 20 a round trip.** A key may be in only one fetch, so each fetch ended at the next read of one | A connection with 7,000 reads a second had some refused in calm. In an overload, 70% of the refused reads had run out of time behind earlier ones |

Elections were no cause: the overloaded runs had at most one needless change of host. Nor was any one function, since the profiles are flat. I did not test whether imports give way for too long.

## The design

1. **A keeper has on their way only the writes that it has had answered in two thirds of their life** (`order/window.go`). It is off while answers come in half that. It keeps no state but a rate, so a stall cannot leave it small, which is what ended [the halving window](credit.md).
2. **The app's node decides that it is overloaded** (`credit/intake.go`), from its keeper's word or from its own writes running out of time for 2 s under one host. It then admits what is being saved in that same time, and refuses the rest before any work is done. This replaces the app port's own latch.
3. **Refusals wait for 50 ms times the square of the refusals for each admitted write,** up to 1.6 s. Apps that do not retry see no change at twice the load.
4. **A backlog of reads goes as one round,** in which the reads of a key share a fetch (`server/fetch.go`).

## What each part gains

The simulator, 15 nodes with one slow core each, which carry about 3,300 writes a second. They get 7,000 for 20 s, with hot keys, a split and a heal, and then 1,500. Apps retry for 10 s. One seed, which I tuned on. The first four rows had windows of about a third of a life.

| Each on top of the last | Saved a second, in the 8 s after the heal | Uncertain a second then | Median wait 11 s after the load fell |
|---|---|---|---|
| Before | 360 | 4,500 | 11.9 s |
| The keeper's window | 600 | 2,700 | 8.2 s |
| Refusals that wait | 1,310 | 1,650 | 0.8 s |
| The node's own decision | 1,900 to 2,300 | 160 to 330 | 0.5 to 0.8 s |
| Both windows at two thirds (kept) | 1,610 | 1,050 | 0.6 s |

"Before" is the old rules under the same simulated app port, which is new (`test/sim/port.go`). It charges one send for the writes that wait together on a connection, as the real one does.

## On other seeds

`TestAnOverloadOfProcessorsEndsWithItsCause` offers those nodes twice the 3,200 writes a second that they carry, with a split and a merge, and then half. Seeds 101 to 103:

| Apps try for | | Saved a second, of 3,200 | Uncertain for each saved | Calm again |
|---|---|---|---|---|
| 1 s | Before | 105%, 64%, 72% | 0.15, 1.12, 0.91 | Within 5 s |
| | Now | 88%, 92%, 91% | 0.24, 0.19, 0.13 | Within 5 s |
| 10 s | Before | 94%, 59%, 62% | 0.30, 1.24, 1.10 | Not after 13 s |
| | Now | 91%, 84%, 88% | 0.25, 0.39, 0.18 | Within 13 s |

Those are means over 20 s. In the merge's first 5 s the rate falls to about a third. The test allows 0.2 uncertain answers for each saved write. Its own seed gives 0.08 and 0.12, but **three of these six runs are over it**.

There is one pair of real runs: `--random 101 --full --scale 0.25`, both builds at once on nine cores each of a very busy machine. The generator was up to 1.2 s late, and the final copies were not read. It has the fix for reads too.

| | Unsaved writes | Uncertain answers | Refusals | Reads refused | Longest wait |
|---|---|---|---|---|---|
| Before | 9.5% | 139,000 | 72,000 | 33% | 16.9 s |
| Now | 6.4% | 40,000 | 379,000 | 12% | 15.5 s |

In its first 20 s the new build's waits were the longer. **Nothing was measured at full size.**

## What it costs

- In a storm of retries a refusal takes up to 1.6 s, and so do the replies behind it on its connection.
- The node refuses at random, not the youngest. So in a lasting overload some writes fail for 10 s while others take 1 s.
- A stall of over 4 s under one host counts as an overload, so for a moment after it some writes are refused.
- Where answers take over 1.6 s with no queue, as with very slow disks, a keeper has only a few times 4 KiB on its way.

## What failed

- **Refusing reads early in an overload,** once the oldest had waited 0.3 s. Beside the old build it served 2.3 million reads against 3.4, and saved hardly more writes.
- **Windows of about a third of a life,** which the simulator liked best. On 200 real nodes in a merge, the host's inbox held a write for 20 ms and the links were a third full. Yet far sites' answers took 1.2 to 2.2 s, gathered at keepers whose passes had grown to 20 to 140 ms. That delay does not fall with the load, so the windows shrank to their floors, and a third to a half of the writes were saved for 10 s. The old build had saved 60% for 4 s, on a day when the machine was faster.
- **Not counting spans in which nothing was saved,** to tell a stall from an overload. On two seeds of three the mesh was then not calm after 13 s.
- **My first window at the node was passed 64 times over.** A connection told its count only at the end of its turn, and could stand aside before that.
- **Real processes at four times their load.** A cache that gets 2% of a core spends it all on reading its sockets, whatever it then decides. The generator was up to 12 s late too.

## Left

- **Apps that retry are load until they give up.** With 10 s of patience, waits recover 10 to 11 s after new load falls, and not 5. Serving new writes first would need each retry to be known as one.
- **There are no fewer kinds of flow control.** The keeper still decides to shed what it has no credit for, and a connection that outruns its share is still found apart. Tests ask both for refusals within 0.1 s, which a decision by failed writes cannot give.
- **A merge makes answers slow at every keeper on their way,** with the host and the links far from full. That breaks the 5 s at a heal on a full machine, and no window can mend it. Time a batch from its arrival to its answer on an importing keeper next.
- A quicker decision, after 1 s and with a window of half a life, gave 0.18 and 0.24 uncertain answers where this gives 0.25 and 0.39. It may take a split's backlog for an overload, which I did not test.
- **On a full machine the host gets about 0.3 of a core,** as any keeper does, and that sets the island's rate.
