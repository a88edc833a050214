# Where the main job's time goes

**The questions for borrowed machines.** The machine that we work on loses up to a third of its processors to other tenants, and eight builds share it. `tidewater` collapsed there in its first calm seconds.

1. On one machine of 32 cores with nothing else to do, where does `tidewater`'s time go?
2. On enough machines that no node waits for a processor, what is left? That part is the design's, and the rest is the stand-in's.
3. At what rate does the mesh end there, and what ends it?

## Method

`python3 test/bench/timetable FOLDER --drill tidewater` makes the figures. Each second it reads how long every thread has run and has waited for a processor. A profile of the whole machine divides the running into computing, sending (socket calls, both ways), disk and waking (the schedulers). One far keeper says where a write's time goes. The drill gives each node's longest wait, and when each could read a merge. The measuring itself takes about a third of a core.

The job is a steady load, so its phases are its faults. A node has "finished" a fault when its slowest write of that time is saved, and a merge when it can read all of it.

**The limits** are sums, and not measured:

| What | Limit | How it is counted |
|---|---|---|
| A calm write | 47 ms; 77 at the p99 | Round trips from its node to the host, and to the standby, with three syncs |
| A cache's read | 5 ms; 12 | One round trip of the LAN, and one repeat at 2% loss |
| A split | 1.0 s, or 2.5 s if a break under 2 s may make no second host | 0.9 s to be sure of a silence and search for another path, and an election |
| The host's crash | 0.7 s | A silence on the LAN, and an election |
| A heal | 0.3 s | One election |
| The large merge | 3.4 s | 12.5 MB over the 38 Mbit/s that the feed leaves of the thinnest link, an election and a join |
| Cores | 12 | 15 µs for a cache's command, 2 for its keeper's part, 3 for each keeper's copy of a write, 8 for an emulated packet |

## Before: one machine of 32 cores

400 nodes, 2 million keys, 30,000 writes and 300,000 reads a second, at 7e0980cc. One run. It lost nothing and gave no wrong answer, but **it collapsed**, and 7.9% of writes were never saved.

| Phase | Limit | Half | 90% | Last | Idle; stolen cores | Why the last were last |
|---|---|---|---|---|---|---|
| Split in halves | 2.5 s | 0.6 | 3.7 | 4.5 | 5.6; 0.9 | `fair`, on the side with no host: the wait for a real split, and then the backlog |
| Heal: writes | 0.3 s | 10.6 | 13.3 | 14.5 | 3.3; 3.7 | All were late. They waited for a processor |
| Heal: readable | 3.4 s | 17.4 | 20.5 | 22.8 | 2.9; 4.5 | `base`: imports are paced to a deadline |
| The host's crash | 0.7 s | 11.1 | 12.8 | 13.8 | 3.1; 4.1 | The merge's backlog had not drained |
| A link is swapped | 0.2 s | 0.7 | 11.2 | 13.4 | 4.6; 0.2 | `camp` and `mill` had left the feed in the merge, and stayed off it for two minutes |
| The host's site leaves | 2.5 s | 4.5 | 12.4 | 14.2 | 4.7; 1.5 | The same two |
| It returns: writes | 0.3 s | 3.4 | 12.8 | 14.0 | 3.9; 0.3 | The same two |
| It returns: readable | 2 s | 16.2 | 17.8 | 20.5 | 3.9; 0.4 | `pier` and `dune`, behind the tunnel |

| Single requests | Limit | Typical | Slowest 1% |
|---|---|---|---|
| A calm write | 47; 77 ms | 263 ms | 11.1 s |
| A cache's read | 5; 12 ms | 42 ms | 2.0 s |

What one process did, in % of a thread. It slept for the rest.

| | Cores of all | Computing | Sending | Disk | Waking | **Waiting for a processor** |
|---|---|---|---|---|---|---|
| Calm: the host | 0.5 | 43 | 6 | 2 | 2 | **96** |
| Calm: a keeper | 9.5 | 21 | 3 | 2 | 2 | **74** |
| Calm: a cache | 9.4 | 1.7 | 0.5 | 0 | 0.4 | **40** |
| Calm: the bench | 5.5 | 172 | 304 | 2 | 70 | **690** |
| Heal, to the 90%: the host | 0.6 | 45 | 7 | 1 | 2 | **119** |
| Heal: a keeper | 9.9 | 22 | 3 | 2 | 2 | **88** |
| Heal: a cache | 10.0 | 1.8 | 0.5 | 0 | 0.4 | **60** |

In that heal, the far keeper put a write's time at 59 ms of distance, 239 of queues on links, 46 of disks, and 721 behind other writes.

## Before: twelve machines of 8 cores

One site and its load on each, 24 ms and 2% loss between them, with no limit on bandwidth and no delay inside a site. Their tunnels use the same cores. Other tenants took from 0 to 4.7 cores of each machine, and most from `camp`'s. One run of the same build. Nothing was lost or wrong in 122 million operations.

| Phase | Longest wait | The host: computing; sending; disk; waiting for a processor, % | Why |
|---|---|---|---|
| The load starts | Over 5 s | 46; 10; 2; 65 | `port`, with 4.7 cores stolen, saved an eighth of its writes for 10 s |
| Split in halves | 3.9 s | 42; 8; 6; 62 | The wait for a real split |
| Heal | 12.8 s | 77; 9; 3; 105 | `camp` and `mill`, each with over 3 cores stolen, were told that their links were full. `camp` saved 10 to 20% for 30 s |
| The host's crash | 13.4 s | | `camp` still |
| The host's site leaves | 11.0 s | 38; 9; 3; 31 | The epoch opened after 2.6 s. A backlog of 75,000 writes then drained slowly, at a host that had little to spare. Four sites never waited over 6.1 s in the whole run |
| It returns | 4.3 s | 46; 8; 2; 56 | |
| 60,000 writes a second | 12.6 s | 67; 13; 2; 61 | About 55,000 were saved |
| 100,000; 150,000 | 14.5; 14.9 s | 56; 13; 2; 63 | About 43,000 and 50,000 were saved. Four sites got all of theirs, and the others 10 to 50% |

No per-node times were taken here: a generator reaches only its own site in a split.

## What it says

- **The machines are busy, so each must do less.** A process waits for a processor 2 to 15 times as long as it runs. The disk is 2%.
- **Wrong guess: wake-ups cost more than work.** Three quarters of a keeper's time is computing, and a third of it applies the feed.
- **The tail is one mistake, which outlives its cause.** A node that is short of processors takes its link for full, leaves the feed, and then needs a parcel every 5 s. More machines do not cure that.
- **The mesh ends near 55,000 writes a second,** at the host's one loop: 27% orders, 20% applies, and 22% sends the feed to eleven sites.

## After: one machine of 32 cores

The same job at e68eb49c, with [links that allow for long passes](long-passes-and-links.md), [parcels joined at once](when-a-parcel-is-joined.md), [trains](trains.md), [a cheaper state](the-hosts-ceiling.md) and [the changes at a split](a-split-that-apps-hardly-notice.md). One run, on another borrowed machine, which lost about half as much to other tenants. So part of the gain is the machine's; `docs/figures.md` has runs in turn. It did not collapse, and 0.04% of writes were never saved. **It still broke the 5 s,** for 1,477 writes.

| Phase | Limit | Half | 90% | Last | Idle; stolen cores | Why the last were last |
|---|---|---|---|---|---|---|
| Split in halves | 2.5 s | 0.4 | 3.2 | 3.5 | 8.6; 1.7 | The side with no host waits for a real split |
| Heal: writes | 0.3 s | 0.8 | 1.1 | 1.4 | 5.5; 2.6 | The far side, whose writes ask for keys' states |
| Heal: readable | 3.4 s | 7.2 | 7.7 | 8.5 | 4.9; 1.6 | `weir`, the most hops away |
| The host's crash | 0.7 s | 0.8 | 1.1 | 1.3 | 7.7; 0.2 | `pier` and the sites behind it |
| A link is swapped | 0.2 s | 0.2 | 0.7 | 0.8 | 9.1; 0.7 | The sites behind that link |
| The host's site leaves | 2.5 s | 4.0 | 4.5 | **5.8** | 8.2; 1.8 | `camp`, whose backlog crosses a tunnel that was idle until then. That peaked at 35 of its 50 Mbit/s |
| It returns: writes | 0.3 s | 1.3 | 1.8 | 2.2 | 4.1; 2.2 | Behind the other tunnel |
| It returns: readable | 2 s | 4.4 | 7.4 | 8.0 | | The same sites |

| Single requests | Limit | Typical | Slowest 1% |
|---|---|---|---|
| A calm write | 47; 77 ms | 100 ms | 474 ms |
| A cache's read | 5; 12 ms | 16 ms | 241 ms |

| % of a thread | Cores of all | Computing | Sending | Disk | Waking | **Waiting for a processor** |
|---|---|---|---|---|---|---|
| Calm: the host | 0.5 | 36 | 4 | 5 | 3 | **67** |
| Calm: a keeper | 7.6 | 15 | 3 | 2 | 2 | **27** |
| Calm: a cache | 9.5 | 1.6 | 0.6 | 0 | 0.4 | **11** |
| Calm: the bench | 4.5 | 127 | 287 | 0 | 40 | **216** |
| Merge, to the 90%: the host | 0.7 | 55 | 9 | 1 | 1 | **100** |
| Merge: a keeper | 10.5 | 23 | 3 | 3 | 1 | **58** |
| Merge: a cache | 10.4 | 1.9 | 0.5 | 0 | 0.4 | **32** |

The whole run took 23.4 cores, against a limit of 12. Halfway, at 5fedef87, it took 24.3: the heals waited 2.1 and 2.3 s, the merges took 19 s, and the host's site leaving cost 8.5 s with 5.8 cores stolen.

**A workload that nobody had seen** then ran on the same machine: `--random 301 --full`. Other tenants took 1,522 processor seconds, about 7 cores throughout. It lost nothing and answered nothing wrongly, but from the first heal on writes waited 13.5 to 14.4 s, and 11% were never saved. Reads held: 0.24% were refused.

## After: twelve machines of 8 cores

At 15a07cca, on other machines. `ford`'s lost 3 to 5 of its 8 cores throughout, and `camp`'s up to 3. Nothing was lost or wrong in 118 million operations. The four partitions took 0.2 s to apply, which the checker treats as turmoil.

| Phase | Before | After | |
|---|---|---|---|
| The load starts | Over 5 s | Under 5 s | |
| Split in halves | 3.9 s | 3.7 s | |
| Heal | 12.8 s | 11.6 s | 72 uncertain answers, from 13,691. The host waited for a processor for 172% of a thread |
| The host's crash | 13.4 s | 5.3 s | |
| The host's site leaves | 11.0 s | **14.8 s** | The next host's machine had 2.2 cores stolen, and `ford`'s 5.4 |
| It returns | 4.3 s | **11.6 s** | The backlog had not drained |
| Saved, of 60,000 a second | 55,000 | 55,000 | `ford` saved almost nothing from here on |
| Of 100,000 | 43,000 | 76,000 | |
| Of 150,000 | 50,000 | 62,000 | |

## What stands in the way

- **The host's one loop.** It takes half a core at 30,000 writes a second, and ends near 76,000. After a split it must drain 2.5 s of writes with what is left. If its machine loses a quarter of its time, that takes over 10 s. [Its profile is flat](the-hosts-ceiling.md), so only splitting the store, the requester and the links over threads would move it.
- **The 2.5 s of patience** make that backlog. [`--longest-trip`](a-split-that-apps-hardly-notice.md) removes most of it, but not by default.
- **A site that has lost half its processors** still saves almost nothing, though a core is idle. Not traced.
- **A cache's command takes 20 µs,** against 1.5 µs when it is warm; see [where a cache spends](where-a-cache-spends.md). With 364 processes on one machine, that is 10 cores.

## At the end: one machine of 32 cores

`tidewater` at `8f48735f`. The three runs on an idle machine recorded only the last node of each phase. The one run with a profile lost 3 to 10 cores to other tenants throughout, so it shows a starved mesh. It lost nothing, recovered after each merge, and left 0.5% of writes unsaved.

| Phase, s | Limit | Idle machine: last | Starved: half | 90% | Last | Idle; stolen cores | Why the last were last |
|---|---|---|---|---|---|---|---|
| Split in halves | 2.5 | 3.4 | 2.5 | 4.8 | 6.5 | 3.6; 9.7 | The side with no host waits for a real split |
| Heal: writes | 0.3 | 1.0 to 1.4 | 5.7 | 12.0 | 13.3 | 2.7; 8.8 | `weir` and `silo`, far from the host. All waited for a processor |
| Heal: readable | 3.4 | 7.6 to 8.3 | 15.9 | 16.7 | 17.6 | 2.6; 8.2 | The same |
| The host's crash | 0.7 | 1.5 to 1.6 | 3.2 | 6.1 | 9.7 | 2.7; 9.4 | `camp` and `weir` |
| A link is swapped | 0.2 | 0.7 to 1.0 | 0.6 | 0.8 | 1.1 | 4.4; 3.1 | The sites behind that link |
| The host's site leaves | 2.5 | 3.9 to 4.5 | 3.5 | 4.0 | 4.3 | 5.4; 3.9 | `camp`, whose backlog has farthest to go |
| It returns: writes | 0.3 | 1.4 to 2.1 | 2.4 | 4.6 | 6.9 | 3.0; 5.9 | The sites behind the other tunnel |
| It returns: readable | 2 | 7.8 to 8.3 | 6.6 | 10.4 | 11.9 | 3.3; 5.6 | The same |

| Single requests, p50; p99 | Limit | Idle machine | Starved |
|---|---|---|---|
| A calm write | 47; 77 ms | 100; 290 ms | 324 ms; 7.6 s |
| A cache's read | 5; 12 ms | 16; 115 ms | 57 ms; 1.3 s |

| Starved, % of a thread | Cores of all | Computing | Sending | Disk | Waking | **Waiting for a processor** |
|---|---|---|---|---|---|---|
| Calm: the host | 0.4 | 35 | 3 | 2 | 3 | **118** |
| Calm: a keeper | 7.5 | 15 | 2 | 2 | 2 | **78** |
| Calm: a cache | 8.1 | 1.3 | 0.5 | 0 | 0.4 | **45** |
| Merge, to the 90%: the host | 0.5 | 43 | 3 | 2 | 2 | **119** |
| Merge: a keeper | 9.2 | 21 | 2 | 2 | 2 | **93** |
| Merge: a cache | 8.7 | 1.6 | 0.4 | 0 | 0.4 | **63** |

A split is now within twice its limit, and a merge just over. What stands in the way:

- **The job takes 25.4 of 32 cores,** against a limit of 12, so a merge has little to spare. [Nine variants](processors-back.md) failed to take more back.
- **A site that leaves the feed in a merge can stay off it,** with cores idle; see [seed 402](the-last-proof.md#unused-seeds).
- **[Late answers push a starved keeper's window to its floor](a-shortage-in-order.md),** so its site saves almost nothing.
