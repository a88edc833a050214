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
| 60,000 writes a second | 12.6 s | 67; 13; 2; 61 | About 56,000 were saved |
| 100,000; 150,000 | 14.5; 14.9 s | 56; 13; 2; 63 | About 52,000 were saved. Four sites got all of theirs, and the others 10 to 50% |

No per-node times were taken here: a generator reaches only its own site in a split.

## What it says

- **The machines are busy, so each must do less.** A process waits for a processor 2 to 15 times as long as it runs. The disk is 2%.
- **Wrong guess: wake-ups cost more than work.** Three quarters of a keeper's time is computing, and a third of it applies the feed.
- **The tail is one mistake, which outlives its cause.** A node that is short of processors takes its link for full, leaves the feed, and then needs a parcel every 5 s. More machines do not cure that.
- **The mesh ends near 55,000 writes a second,** at the host's one loop: 27% orders, 20% applies, and 22% sends the feed to eleven sites.
