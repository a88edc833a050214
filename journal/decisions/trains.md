# Trains, and spare keepers

## The problem
Keepers took 10 of `tidewater`'s 28 cores, and 7.4 cores in a calm `convoy`, which has 320 writes a second. The floor for `tidewater` is about 4.

These are milliseconds a second at 30,000 writes a second, on 130 nodes (`perf`, 10 s). Stolen time inflates them all.

| | A spare | A relay | A hot keeper | The host |
|---|---|---|---|---|
| Applying batches | 77 | 84 | 82 | 76 |
| Receiving, with parsing and jobs | 29 | 67 | 86 | 63 |
| Packing and sending | 9 | 83 | 66 | 81 |
| The log | 28 | 33 | 28 | 29 |
| Go's scheduler and monitor | 25 | 32 | 31 | 28 |
| Its own apps' connections | 25 | 25 | 24 | 28 |
| Serving caches; ordering | | | 93 | 151 |
| In all | 254 | 412 | 474 | 560 |

No function has over 5%. In `convoy` a node took 50 ms a second, of which applying was 1. The rest was passes, packets and syncs.

## The design
The first plan was a *cold* keeper, which sends its apps through the site's hot one and so never syncs in a hurry. An earlier trial of that saved 37% of a spare, and 0.7 cores at full size.
But a command costs more through another node than from the node's own copy, and two thirds of all keepers would always depend on a second machine. It was not built again.

Instead **work is done at once only where somebody waits for it**, and every keeper still serves its own apps. All of it begins only at 50 batches a second, so a quiet mesh is as before.

| Change | Gain by itself | Cost |
|---|---|---|
| A batch goes at once only towards the keepers that it answers, and in trains elsewhere | `convoy`: 49,700 packets a second to 22,800. `tidewater`: 1%, since its packets were full | `convoy`: a write's p50 and p99 from 79 and 175 ms to 83 and 181. It is on every keeper after 172 ms, from 108 |
| Syncs are spaced by a share of a write's round trip | `tidewater`: 9,130 syncs a second to 4,930. `convoy`: 3,880 to 3,250. That was with 8 ms on a hot keeper, where 6 was kept | `tidewater`: 48 and 89 ms to 54 and 99. On every keeper after 59 ms, from 42 |
| Short passes, and a cache's beat for spares | The view and the election fell from 4.1% of keepers' time to 1.9%, in two full-size profiles | Chores start up to 75 ms later |
| An answer to the next request names no ticket, and a state's count takes one byte, not three | The busiest link: 17.9 Mbit/s to 17.2, in runs of 8 and 4 s | None |
| Three detours taken out of a plain join | They were about 9% of applying in a profile. Not timed afterwards | None |
| Full packets of a fast link have one size, so the kernel takes a run at once | 583,000 UDP messages to 448,000, in one pair of runs with unequal stolen time. No gain showed in the profile | Up to 1% more bytes |

Packets, syncs, link rates and waits in that table are from virtual time (`go test ./test/sim -run PeakFigures -v -peak -site-nodes 5`), with counters added.

## All together, with real processes
The same commit with these changes turned off and on, alternately. Both loads are calm.

| | Off | On |
|---|---|---|
| `tidewater` on 32 idle cores: keepers' cores | 10.44, 10.20 | 9.23, 9.21, 9.16 |
| A keeper at the first quartile; at the third, ms a second | 198; 370 | 149; 351 |
| A write's p50, ms | 115, 134 | 104, 96, 99 |
| Its p99 | 226, 383 | 225, 173, 194 |
| The median keeper's disk, bytes a write | 151, 149 | 138, 138, 138 |
| The busiest link, Mbit/s | 24.0, 25.3 | 22.4, 23.0, 22.1 |
| `convoy` on 18 cores: keepers' cores | 7.34, 7.72, 7.29 | 4.99, 5.24, 4.78 |
| A write's p50; p99, ms | 98, 105, 119; 191, 207, 352 | 91, 97, 102; 174, 186, 204 |
| The median keeper's disk, bytes a write | 1,332, 1,299, 1,260 | 808, 804, 774 |

A third run of `tidewater` with them off had 17 cores stolen, and collapsed. The one with 134 ms had 0.9 stolen.

With a keeper killed, in virtual time on two seeds, the longest wait was 483 and 472 ms for a hot one, from 461 and 473. For a relay it was 511 and 552, from 467 and 518.

## A spare in a merge
A spare joins its parcel after the hot keeper, so its apps would be the last to read a merge. Under load they use the hot keeper from when that has ended the merge until their own has.
The first form did so in a quiet mesh too. A case that splits four nodes just after one has shown a merge then failed once with `STALE`, most likely for that reason: a spare cannot show again what only the hot keeper has. Under load that cost remains, as for any cache.

## What failed

- **Half the repairs on paths under 20 ms** ([patch](trains-half-repairs.patch)). The busiest link fell from 17.0 to 15.1 Mbit/s, and a write's p99 rose from 99 to 107 ms. Those links are a third full, and a full link drops its repairs anyway.
- **Dropping a log's old pages from the kernel's cache** ([patch](trains-uncache.patch)). New pages were 2.4% of a full-size profile, but an append took 153, 160 and 191 µs, against 171, 164 and 168.
- **Even packets on every link.** Padding broke three of the links' tests of overhead and of full paths. It is now only for links with over 1 MiB/s and room to spare.
- **Wrong guess:** that trains would save `tidewater` packets. They save only its spares' wake-ups.
- **Wrong guess:** that a batch applied without decoding would halve a keeper's time. See below.

## What stands in the way

- **Applying is 28% of keepers' time, and flat.** A write takes 1.3 to 1.5 µs in a loop by itself. Of that, waits for memory and moving cells are 29%, decoding the entry twice 16%, encoding 16%, decoding the old state 10% and the fingerprint 10%.
  A path that copies an entry into a cell must still decode the old state for the fingerprint, the floor and watchers, and would be a second join. It might save two fifths of applying, about one core. It was not built.
- **A quarter of the keepers take over 350 ms a second.** Serving caches and relaying are untouched by all of the above.
- **The disk.** A log's 58 bytes a write are written twice, first as [filler](filler-ahead-of-a-log.md), so 116 of the 138 are no matter of syncs. The goal of 75 needs another way to tell a torn frame from a damaged one.
  At a light load each sync writes at least the frame's sector and a guard's. A keeper that shows only what it has synced cannot reach 200 bytes a write while its own apps write often.
- **The thinnest link.** A real batch had 69 bytes a write, and 60 compressed, before the shorter answers: 27 of values, 12 of keys, 8 of answers, and 4 each for the writer and the author. zstd gave no less. Repairs add about a quarter, so 60 on the wire needs none.
- **`convoy`.** In a cut of it, a node had 316 passes and sent 230 packets a second. Of those, 103 were bare acks or beats, many on idle links between sites, and 48 were repairs.
