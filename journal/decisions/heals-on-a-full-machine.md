# Heals on a machine with nothing to spare

**Problem.** With [the disk's hang](../bugs/starved-caches-hung-the-disk.md) fixed, `tidewater`'s heals on 24 cores still waited 6.8 and 14.8 s. Calm load took 20 of those cores.

## What a trace showed

One request in 512 was timed at each stage, and each keeper logged its loop four times a second. Syncs stayed short.

- **The host has no margin.** Its loop needs 0.3 of a core in calm. Once every cache is waiting for a processor, it gets 0.33. So any extra work on the machine leaves a backlog that does not drain.
- **The pace did not see that.** It went by each keeper's own passes, which took 2 to 3 ms while the caches starved. The 36 imports took 3 to 4 cores at once, and a fifth of that was a check with no pace.
- **The host had its list after 5.7 s,** and until then asked about a third of all writes. The list took 0.7 s to make, and 4.5 s to cross in its smallest pieces: they grew only if one came within 150 ms, which a busy host never saw.
- **About 30 needless lists** were made at each heal, for batches that were on their way as the epoch changed. Each read 2 million rows. All lists took a core for 1.5 s.
- **Each cache listed all that it had shown,** to hand it back. Its keeper had followed the new epoch first, so the new records seemed lost.
- **A cache checked every answer of an importing keeper** against its earlier ones, for about half a core in all.
- Keepers' windows fell to 4 KiB and stayed there, which turned a median of 1.5 s into a p99 of 11. Credit replaced them, in other work.

## Changes

| Change | What it did, where that can be told apart |
|---|---|
| A keeper notes a hash of each record's key as it applies it, for half as many records as it has keys. A list is a radix sort of those. Older records, and those from parcels, still need the rows read | 277,000 keys in 0.1 s on the busy machine, from 0.4 to 0.8 |
| A piece is what the link has lately carried in 250 ms | The list crosses in 0.6 s, from 4.5 |
| Only the host asks for a list in the first second | 5 lists at a heal of two halves, from 35 |
| A relay fetches the next island's list while it sends one | Not measured |
| Imports and their checks leave a tenth of the node's cores idle, and may take until 19 s after the heal | The slowest second of the imports had a p99 of 1.5 s and under 20 retries, from 5,000. The merge takes 19 s on a full machine, from a little over 16 |
| The two faults of caches; the host frees no markers in a merge | Only their costs before were measured: 0.3 and 0.5 cores, and 4% of the host's loop |

Longest waits in seconds, on 24 cores. Each is one run of a traced build, with no final comparison of the copies. Other work took the cores in brackets, and the machine's own speed varies, so the rows are not a fair race.

| Build | Two halves | `base` returns, as three islands |
|---|---|---|
| Only the disk's fix | 14.8 (1 to 3) | 6.8 (1 to 2) |
| Pace, pieces, fewer lists, no handing back | 2.3 (3 to 4) | **15.3** (5 to 7) |
| Ready lists, and credit | 1.3 (0 to 1) | **13.7** (3) |
| With a new rate rule for links, admission at the app's node, and cheaper caches, all from other work | not run | 1.0 and 1.7; readable in 8.2 and 9.2 |

Only the runs under 3 s had no uncertain answer. In both bold ones the far island's list and states came through a starved relay over a new tunnel. Up to 18,000 writes waited for them for a second, and the refusals that followed kept the machine full. In the second, the feed then queued 1.9 MB at the tunnel.
So the changes here did not mend that heal by themselves. The simulator gave 1.5 s for the third build, and did not show the fault.

## What failed, or was not built

- **Pacing the host's builds.** A parcel takes in every batch that is applied during its build. It grew from 222 to 344 chunks, and I took the pace out.
- **Pacing by how late the loop wakes.** That was 0.2 ms in calm and 0.3 to 0.5 ms on a full machine, which is too close.
- **A thread of low priority for imports.** It would hold the store's lock, and stop Go's collector, while it starved.
- **A higher priority for the host.** It needs a privilege, and would undo what an operator has set.
- **No chores for the host.** It still builds a parcel, for 0.3 processor seconds off its loop, and relays for its site, for about a fifth of its loop.
- **A cheaper import.** It costs 0.55 to 0.85 processor seconds for 280,000 keys, about what applying as many writes does. Its profile is flat.

## A site's restart

One run of `site-restart` on 24 shared cores waited 3.0 s at the site's kill, 1.3 s at its start, and 3.9 s at the kill of its three keepers. The goal is 3 s, of which 2.5 are the deliberate wait.
In the last case the site's whole backlog goes through one new keeper, while its neighbour builds it a copy. On four cores the start of 46 nodes overloads the machine, and the drill fails.
