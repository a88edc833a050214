# A third audit

A model that wrote none of the code checked the brief's and the [guarantees'](../../docs/guarantees.md) promises on real processes. It aimed at what was new: solo nodes, `--longest-trip`, spare keepers, resumed parcels, proofs on demand, packed collections, archived losers and capped streams.

The 59 runs shared six cores, of which other tenants took 15% to 55%. Every drill reported that the machine was the limit. **So these runs test answers, and neither prove nor clear the 5 s of `short-outage`.**

## Findings

The first three came from reading the code for rules that take one absent node to save nothing, and were then reproduced. No random run found them.

| Finding | State |
|---|---|
| [A put that a solo node had saved ran again](../bugs/solo-put-was-spent-twice.md) despite its token. A full token's write had the same gap. | Fixed |
| It still does if the node was first given `--solo` while it was away | Open: `TestOpenATruckThatIsMadeSoloWhileAwayHasItsPutRunTwice` |
| In any mesh, a put that is resent across a split with only an `IFLOST` token runs twice. The session must have seen none of the split's writes. | Open: `stocks/put-resent-after-a-lost-connection` |
| A keeper that restarted as its lagging site was cut off refused 34 of 100 keys for the rest of the split, beside three that served | Open, with no test. It came back from the run's folders. The likely cause is that it must assume it had shown records which its site never got. |

## Runs

| Kind | Held | Failed |
|---|---|---|
| The audit | Episodes 7601 and 7604, stalls 7602, mishaps 7603 | |
| `drill --random --types` | 7333, 7444, 7555, 7777 | Waits: 7111, 7666. Waits and `identical`: 7222, which is the keeper above |
| Two solo trucks: short breaks, splits, kills, pauses, one-way links, meetings, empty disks | 6 | |
| The same with `longest_trip: 200ms` | 4 | 1, for a wait of 5.1 s after a brief meeting |
| Trucks with links of 150 to 600 kbit/s, and full or slow disks | 1 | 3, for waits |
| `longest_trip: 200ms` with no trucks | 6 | |
| 4,000 writes a second, with those faults | 1 | 4, for waits |
| 3,000 writes a second, and a keeper killed or parted from its site in a merge | 2 | 4, for waits |
| Thousands of conflicts, then splits and kills from 5 s after the heal | 4 | |
| A second recorder, with solo nodes or short trips | 6 | 1: both sides wrote in a break of 1.4 s, as `200ms` allows. The second host's first write ended 0.57 s after the break. |
| 6,000 small collections, with a node away | 2 | |
| Capped streams and a queue, with a node away | 2 | |
| 6,417 first reads of new connections, through kills, pauses and short breaks | 1 | |

The longest wait was 14 s, with the load generator over 1 s late. Seed 7666 waited 5.6 s among overlapping restarts with little starvation, so it may be a real miss. In the runs with a killed keeper, the long waits that were examined were compare-and-sets in merges.

## Not checked

Real power cuts; an old disk on a truck, which the manual forbids; the audit's jams and errands; any mesh of over 15 nodes. Nothing confirmed that a run had really put a spare behind its hot keeper, resumed a parcel or archived a loser.
