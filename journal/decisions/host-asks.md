# Only the host asks for keys' states

**Problem.** In a merge, an increment or a condition needs its key's state from the other side. Each keeper asked for its own writes, set them aside, and put them all back in its queue every 20 ms.
In fourteen heals of a saturated chain, that rechecked up to 80,000 writes a second, and the host relayed 5,000 questions a second for others.

## Options

| Option | Result |
|---|---|
| Each keeper asks | A far keeper pays a trip through the host to the other side, and then its write's own trip |
| The host asks, and keeps each keeper's requests in order | A prototype. A plain `SET` waited behind any slow answer: its p99 rose from 0.69 to 1.69 s over a satellite, and from 0.07 to 0.99 s when the holder died |
| The same, with a refusal after 100 ms | Not built. Over a satellite, every changed counter's first increment would be refused |
| **The host asks, and other requests pass** | Chosen |

A request names the records that its keeper and the host both lack, so the keeper's barrier still decides what a write must build on. The host's own barrier may learn of them later.

Passing broke two things that had rested on order.
- **Marks** were each keeper's last request. A request that waited below the mark would have ended uncertain at any change of epoch, and a merge of three islands has two within 0.5 s. A mark now lists its gaps, which the standby works out from the answers that it has.
- **The window** counted from the oldest open request, so one slow answer closed it. It now counts only open ones, and a request that was passed gives no sample of the answer time.

A write also waits behind its own node's earlier write to the same key, though that may be another session's. An app that gave up on a connection [needs that](../bugs/abandoned-write-came-last.md).

## What it gains alone

| Longest wait at the heal, s | Keepers ask | The host asks |
|---|---|---|
| Simulated `tidewater`, four nodes a site with a core each, `base` returns; one seed | 1.22 | 0.39 |
| A chain of 12 processes on 4 saturated cores, 18,000 writes/s, the best node's site returns | 3.9, 4.3 | 4.0, 3.2 |

So on full processors it gained nothing that showed. It moves work to the host, whose loop is the limit.

## Why the best node's return was the worst heal

At full size it waited 10.5 and 6.7 s, and 14.5 s once the host made up to eight batches a pass. The simulator gave 1.0 s.

**Wrong guesses:** the returning node's election, which takes 0.1 s and comes only after the merge; and the rate of the new link. In the simulator no link had over 64 KiB waiting.

`base` is the hub, so three islands meet, and *every* keeper lacks something that the host lacks. Until the lists of keys come, every increment and condition then asks, where in a merge of two only the host's side does. The host of the largest island also relays for it.
Its loop got 0.39 of a core and made 13 passes a second. A profile of that loop and its process:

| Work | Share of the loop | Change |
|---|---|---|
| Asking, and keeping lanes | 11% | No look in the store unless no holder is in reach |
| Running requests that had waited | 12%, with cold keys | Their keys are fetched 32 at a time |
| Looking at all that wait, each 50 ms | 6% | Each is looked at every 250 ms; an answer wakes it at once |
| Receipts | 2% | Out of order, each copied its sender's whole line, which refusals had made long. That was on every keeper, and was this design's own fault. They are now joined in place |
| Making lists of keys, off the loop | Half as much as the whole loop | Lists became cheap, in other work |

Cheap lists gave 4.5 s. With the other rows, [a cheaper host](cheap-host.md), three batches a pass and paced parcels it was 2.4 s, with no uncertain answer, and 1.6 s for two halves. Each is one run, with other changes in it. A later run of the whole scenario gave 2.7 and 2.8 s.

## Still open

The goal is 1 s. In the first second the island saves 11,000 to 14,000 writes, through one or two changes of epoch, and the host's loop is full for a second more.

[The lossy satellite](../bugs/increments-wait-in-a-satellite-merge.md) still breaks the 5 s. At the host's site, one run each, side by side: 6.2 s before, and 8.2 s with the host asking.
Repeating no question while other answers come gave 6.2 s. But with a holder behind 1 Mbit/s, 10 to 26 writes then waited over 5 s on two seeds of three, so I took it out.
