# A backlog goes at the pace of its answers

[Credit](credit.md) has since replaced most of these rules.

**Problem.** A split holds writes for 2.55 s, yet `tidewater`'s longest wait there was 4.2 to 6.4 s, with up to 36,000 uncertain answers.
The [replay](after-a-stall.md) let held writes go at twice their speed, but any session with a new write skipped it, by a walk of all that waited. With pooled connections that was nearly every session, so everything left at once and in no order.

## The design

| Rule | It replaces |
|---|---|
| A keeper has as many held writes on their way as came in 0.3 to 0.6 s, or in one answer's time. All keepers then get through their stall equally fast | The replay's clock, speed and slice |
| The app's node marks a write as a retry if one to its key has just failed. Retries have their own queue, and each write's lanes are traced once | Favoured and overdue sessions |
| A held write that could no longer be answered is refused 0.3 s early | A refusal at the deadline, which may reach a cache too late; and a wider margin for 3 s after the window shrank |
| A keeper stops after two answers' time and 50 ms, and a cache after 80 ms with no ack | Three answers' time from the last proof. A cache never stopped |
| A host makes up to three batches a pass | One |

## Figures

`tidewater` at full size, one run each. Other work landed between them.

| Split | Before: longest wait, s; uncertain | After |
|---|---|---|
| `base` leaves | 4.7; 17,318 | 4.15; 5,945. 4.10; 5,593. 4.26; 5,184. 4.89; 8,364 |
| Two halves | 4.4; 10,352. 4.2; 8,415. 3.9; 6,162. 4.2; 8,253 | 3.55; 2,980. 3.70; 3,621 |

A first version of the rules for keepers, alone, on 48 processes and 4 saturated cores, alternately. The machine's speed swamped the waits:

| Split | Before | After |
|---|---|---|
| The host's site leaves | 5.0; 3,843. 4.0; 2,397 | 3.9; 816. 5.0; 1,638 |
| Two halves | 3.7; 1,132. 3.7; 560 | 3.4; 495. **5.0; 2,111** |

The simulator's load has a connection for each write, where the replay worked. There the longest wait went from 3.17 to 3.30 s, increments left in doubt from 2,101 to 1,460, and the median wait in the drain's second second from 1.36 to 0.30 s.

## Why it is not 3 s

In a trace of the full-size run, the host's inbox held a write for 3 to 11 ms, so the host is not the limit. The sites that wait longest are behind a 50 Mbit/s tunnel, and the island's whole backlog, about 4.8 MB of feed, needs 1 s of it.
A compare-and-set that timed out must read first, behind its connection's newest write, and then needs a round trip. I reckon that at about 4.0 s. The run with 4.89 s was not traced.
The uncertain answers that are left are about 0.2 s of writes. A write takes 0.1 s, so about half of them were on their way when the link broke.

I gave the simulator's load the drill's pools of connections, in a throwaway patch, and tried other orders. One seed each:

| Retries' share of turns | Flight, s | A failure hurries its session | Longest wait, s | Writes over 3 s | In doubt |
|---|---|---|---|---|---|
| **1/2** | **0.6** | **No** | 3.66 | 857 | 1,559 |
| 3/4 | 0.6 | No | 3.75 | 722 | 1,546 |
| 3/4 | 0.6 | Yes | 3.73 | 1,330 | 1,507 |
| 3/4 | 0.3 | Yes | 4.17 | 3,168 | 1,464 |
| 15/16 | 0.6 | Yes | 3.76 | 1,602 | 1,464 |
| 1/2 | Up to 2.4 | No | 3.58 | 1,739 | 1,894 |

## What failed

- **A flight of two answers' time.** A new host's first answer took 0.4 s, and 1,500 writes at one keeper ran out of time behind a flight of 150.
- **A flight that triples.** On a simulated host with little to spare, retries queued behind it: 3,516 increments were left in doubt against 2,730, and the heal waited 2.8 s against 1.7.
- **Retries known only to the keeper, or one for each failure.** A cache may change its keeper, and another write to a busy key used up the mark. The longest wait was 3.6 and 3.8 s, against 3.2.
- **Eight batches a pass.** A starved host's passes grew to over 100 ms, and each write needs several. [draining-a-backlog.patch](draining-a-backlog.patch) has the code.
- **A margin of only a quarter of the answer's time.** At twice a link's capacity, 11% of answers were uncertain.

The window that halves stays, since thin links need it. Its floor was a keeper's answers in the last whole second, so one that caches had just chosen had none: in a heal, two such keepers held writes for 1 s, for 3 s on end. The floor now rises with each answer.
`TestTwiceWhatTheLinksCanCarry` fails on one seed of twelve, before and after.

## Later attempts at the split in which `base` leaves

That split is now the event nearest to the promised 5 s. These runs repeated it at full size, on a machine with other work at low priority. None of the three changes was kept.

| Attempt | Longest waits, s | Why it failed |
|---|---|---|
| Unchanged | 4.53, 5.35, 5.48, 4.30 | |
| A read that waits behind held writes hurries them (`f5df5f17`) | 4.66, 4.90 | The guess was that retried compare-and-sets are the slowest. Counted by kind, plain `SET`s are as slow. Each retry takes two or three writes of its connection along, and those are most of the backlog |
| A tunnel's window goes by what it has delivered (`7e4c7375`) | 4.49, 4.42, 4.73 | The drain had put 1.2 MB in flight on the 50 Mbit/s tunnel, and its far end then got nothing for about 1 s. The waits did not clearly fall |
| zstd for large batches | not run | It leaves 79% of a batch, and S2 85% |

**Flights of 0.6 to 1.2 s, or twice an answer's time,** gave 4.38 s. At the next heal the mesh collapsed, and it did not recover in 165 s of further splits and heals, nor in the 28 s with the old flights.
The first bad sign was the host's and standby's disks counting as hung, which all nodes share there. I did not find whether the flights began it. Apps that retry ten times a second then keep the machine full.
So a collapse [still feeds itself](main-job-at-full-size.md). That needs admission at the app's node, and refusals that cost almost nothing.

The longest wait is about the time at which the drain ends. So it falls only with an earlier opening, fewer bytes of feed, or a faster tunnel.
