# The field drills before release 0.4, and a count of timers

**Question.** On a crowded machine, `hubs-die`, `satellite-swap` and `thin-host` had each waited over 5 s once. Was that a regression?

**It did not come back on four cores of their own.** A drill of 50 nodes uses three, and most reports still called the machine the limit. So the cause was probably the crowding. I did not repeat those conditions.

Every run kept every promise. `site-restart` needs a larger machine, and was not run.

| Longest wait, s | `4564cd3a` | With the early ask (below) |
|---|---|---|
| `fade` | 0.90, 0.77, 0.73 | |
| `hubs-die` | 1.74, 1.46, 1.71 | 1.44 |
| `satellite-gap` | 4.72, 4.90, 4.73 | 4.64, 4.61, 4.69 |
| `satellite-swap` | 2.24, 2.43, 2.12 | 2.10 |
| `small-packets` | 0.56, 0.47, 0.43 | |
| `thin-dead-end` | 3.08, 1.91, 3.20 | 1.20 |
| `thin-detour` | 1.82, 2.21, 1.96 | |
| `thin-host` | 4.17, 3.65, 3.03 | 3.19, 3.12, 3.27 |
| `surge` | 2.80, 2.87, 2.73 | 2.93 |

The change acts only on a long link that has dropped, so the other rows differ by chance. In 14 simulated runs, the rejoin in `thin-host` waited 1.2 to 3.5 s. I did not find what sets that spread.
With both changes, `satellite-gap` waited 4.65 s and `thin-host` 3.06 s. The cases `import-stops-other-sites` and `bulk-writer-starves-its-node` held in one run each, with stops of 0.2 and 0.4 s.

## A gap before a satellite has the least slack

Two of 16 simulated runs waited over 5 s: 5.01 and 5.19. The slowest write was always a compare-and-set that the gap had caught, and which must read again.

| Seconds after the cut | |
|---|---|
| 1.4 | The satellite is up |
| 2.1 | The links are back, and the site asks for the [batches that it has missed](../bugs/gap-before-a-satellite.md) |
| 2.85 | The views join. Only now did the site ask for proofs |
| 3.6 | The first proof comes, and about then the last of 130 kB of batches |
| 3.7 | Reads return |
| 4.6 | The write is saved. It was due just before the cut |

| Twelve other simulated runs | Mean longest wait, s | Range |
|---|---|---|
| Before | 4.79 | 4.64 to 4.87 |
| **Kept:** the site asks for proofs as soon as the link is back | 4.66 | 4.44 to **4.93** |
| Taken back: the parent also sends missed batches before it is asked | 4.59 | 4.40 to 4.71 |

The early ask is a message of its own, since an ordinary one also vouches for the nodes below its sender. Its proofs count only once the views have joined.

I had expected it to gain a round trip, but the missed batches take nearly as long. Sending those sooner brought reads back by 3.4 to 3.5 s. The write's answer then waited behind those of the site's own backlog, at a new long link's 2 Mbit/s.
Starting faster would suit this satellite and overflow a thinner one. **So the slack is still only about 0.3 s.**

## A node took its own stall for a long path

Seed 750002005 of `TestLeafChaos` elected no host for 6 s. A node that ran only every 1.2 s had timed a handshake at 1.6 s, and its peer then died. It told its island that a join over that path would take 8 s, and the island waited.
The search now leaves a node's last stall out of that time, and the seed passes. `TestANodesOwnStallMakesNoHandshakeLookLong` has the case. A stall of the *peer* still looks like a long path. Other storms that wait 5 to 6 s were not traced.

## Timers, throttles and detectors

The work on overload was meant to lower all three counts. **It did not.**

| | `6aed5c2` | Now |
|---|---|---|
| Named durations | 351 | 435 |
| Throttles | 29 | about 37 |
| Detectors of slowness | 13 | about 12 |
| Lines in the same packages | 55,284 | 90,520 |

A duration is a constant of type `time.Duration`, by `go/types`, in a package that `cmd/atoll` links, less the test bench. An earlier script gave 347 for the old code.

The 29 and 13 were counted by hand, with no list. So I could only add and subtract the mechanisms that I found by comparing files and types.

| | Gone | New |
|---|---|---|
| Throttles | A keeper's window, its replay of held writes, the feed's stop for a lagging neighbour | Credit, its pacer, the bound on a backlog in flight, a keeper's refusal of the excess, allowances, a connection's share, shifts, the ration of reads, the feed's pause, sparing a path, slow dials |
| Detectors | A hung sync, a starved node, a lagging neighbour | Health, the feed's reach |
