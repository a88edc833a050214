# A split that apps hardly notice

**Problem.** When the host's site left `tidewater`, a write waited up to 5.3 s. A run had 11,557 `UNCERTAIN` answers and 41,000 refusals. The goals were 3.0 s, 500 and 1,000.

**They are missed at the default, and two cannot be met there.** A cut-off side may open no epoch for 2.45 s, and a write must be answered within 2.4 s. So every write that was on its way at the break has its answer before any host could run it again, and so has every write of the next half second.

## How it was measured

| Name | What it is |
|---|---|
| Third | The simulator with processor costs: `tidewater` at 0.36 of its nodes, load and links, 16 cores, and 24 connections a node with replies in order. `base` leaves. One seed. It has no floors or ceilings |
| Full | The same at full size |
| Ring | 25 processes on five of its sites, 2,500 writes a second, 25 connections a node, five cores with room. Three runs each, in turn |

One comparison of 400 processes lost its figures to a mistake in my script. It showed only that the 5 s held in two runs of three, before and after, and in all three at 200 ms. Each run that broke it had about 50 processor seconds stolen.

## Where the wait goes

| From the break, s | Full, with 35 cores | Floor |
|---|---|---|
| The epoch opens | 2.5 | 2.45 |
| The oldest writes are back as retries | 2.2 to 2.5 | |
| The longest wait ends | 3.6 | About 3.3: the backlog across the 50 Mbit/s tunnel, and a trip |

A retry goes to a connection that has about seven younger writes, and replies keep their order. A node gets about 70 retries, so every connection has one. **So the longest wait is the opening plus the whole drain, in whatever order a keeper sends.** The drain ran at about 58,000 writes a second, bound by processors, and at 70,000 with cores to spare.

## What was kept

| Change | Before | After |
|---|---|---|
| A keeper stops sending when a busy feed has been silent for 35 ms. Uncertain answers in Third | 1,493 | 789 to 853 |
| The opening says that the split is real. When reads return in Third, s | 2.77 to 2.88, with a first version that may not have applied | 2.73 to 2.80: **no clear gain** |
| The same on 12 nodes, after the opening | Over 150 ms | About 100 ms |
| A keeper keeps its answer time through a change of host. Uncertain for each saved write in `TestAnOverloadOfProcessorsEndsWithItsCause`, mean of six | 0.23 | 0.17, which is within the noise |
| Its window is half a write's life outside a merge. The same, on later code | 0.22 | 0.15 |
| [No overload begins for 7 s after a split](../bugs/a-slow-drain-was-taken-for-an-overload.md). Longest wait in Third with a tunnel of 5; 6 Mbit/s, s | 10.4; 5.7 | 6.1; 4.4 |

| Ring, with all but the last | Before | After | `--longest-trip 200ms` |
|---|---|---|---|
| Longest wait, s | 3.03, 3.03, 3.14 | 3.03, 2.95, 3.06 | 2.70, 2.68, 2.68 |
| p99.9 of the run, s | 2.82, 2.79, 2.82 | 2.75, 2.76, 2.82 | 1.93, 1.94, 1.95 |
| `UNCERTAIN` | 277, 265, 256 | 159, 155, 147 | 154, 161, 157 |
| Refusals | 986, 947, 1,008 | **1,081, 1,141, 1,069** | 1, 3, 6 |

The writes that are no longer uncertain are refused instead. I expected reads 0.35 s sooner. But no proof counts while a member's account still names the old epoch, and among 144 nodes those take two or three proofs to spread. By reasoning, the change also frees a host that lacks a named record, which would wait until about 2.9 s.

## The longest trip

| Third | Longest wait, s | 1,000th longest | Refusals | A break of under 2 s |
|---|---|---|---|---|
| The default | 3.20 | 2.89 | 6,218 | One host |
| Timers derived from 210 ms | 2.88 | 2.48 | 2,690 | One host |
| **An early epoch, at 200 ms or less** | 1.16 | 0.77 | 0 | Two hosts |
| An early epoch that holds conditions until 2.12 s | 2.40 | 0.97 | 0 | Two hosts, and one lock |

The last row was not built into the product: the simulated clients held their conditions, which flatters it. It cannot be the default either. An unknown satellite gave stale reads and two orders of increments, not only two locks. And a real split grants a lock twice anyway. So the setting has the second and third rows.

Ring waits 2.7 s where Third waits 1.2. The retry of an uncertain `SET` waits for its floor, at 1.8 s. A compare-and-set behind it then reads after 1.93 s, and is held until the split is real. The goal of 1.5 s needs a nearer ceiling, or the rerun below.

500 storms passed at the default, and 1,098 of 1,100 at 200 ms. In the other two, the simulator took its last reading while deleted keys were being freed.

## What failed

- **Refusing doomed writes early,** as soon as the view shows that no host can come in time, so that their retries are near the front. [The patch](a-split-that-apps-hardly-notice.patch) has it. Third went from 3.24 s to between 3.34 and 3.43, and Full from 3.58 to 3.72, with half as many refusals again. A refusal cannot pass an earlier write in doubt, and those block about half the connections until 2.4 s.
- **Less lead for conditions, a shorter flight, a narrower margin.** 3.30 to 3.61 s in Third, against 3.24.
- **Credit that expects a link's rate to rise.** An unused tunnel takes 0.45 s to go from 1.6 times the feed to its capacity. Credit takes that for a full link, and holds the backlog for 0.6 s. Trusting the rise gave 3.55 s against 3.58, since processors were the limit.
- **Silence judged by the longest recent gap.** One lost packet set it to 100 ms, and uncertain answers stayed at 1,527.
- **Remembering a failed write for 2.5 s, not 1.** 6.26 s against 6.10, and 4.59 against 4.38.

## Running a write in doubt again: not built

It can help only with an early epoch, for the reason above. It is not in the model either. On paper, a rerun that is only listed once is not enough:

| History | What goes wrong |
|---|---|
| One side runs `SET a`, then `SET b`. The other reruns the first at a later stamp | `a` comes back. So a rerun must rank no higher than its first run, and not run at all if its key has been written since |
| The rerun of `SET 100` is answered, and counted on. The first run ranks higher | The increments go to the history. So both runs must be one base, not two with one value |
| An `INCRBY` runs on both sides | A tally has no names, so the sum is double until a host corrects it. A parcel's import would have to look up receipts |

## What could still help the default

- **Let the larger side go on at once, and have a host that loses it stop.** The side that waits then has at most half the backlog. But the old host's last writes must not be confirmed without the larger side, and today two outposts are enough.
- **Refuse the whole backlog in order of age,** just before the opening. Retries then come in order, and the wait would be about 2.7 s. That triples the refusals, and harms apps that do not retry, so I did not build it.
- **A verdict on a dead standby,** as on a host. In `site-restart`, with 966 processor seconds stolen, one stayed in the view for 6.6 s, and the epoch opened after 9.3 s.

The host's crash was left alone. It waits 1.17 s in Full: 0.55 s to the opening, and the rest is the drain and a compare-and-set's second trip. A keeper's start is no faster either.
