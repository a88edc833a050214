# When a parcel is joined

**Problem.** Since merging by lives, `tidewater`'s first merge was readable after 31 to 151 s, from 22 to 24. A parcel arrives in about 6 s, and the plan was to join it at once, or even as its chunks come.

## What it was

**Wrong guess:** that forked states had become much dearer to import. On 16 keepers, a million keys and 6 cores, profiles of 25 s of one merge gave:

| Processor seconds, all keepers | 0.5.0 | Lives |
|---|---|---|
| Checking and joining the parcel | 8.1 | 8.6 |
| Applying the feed, in the first 6 s | 4.5 | 5.4 |
| Roll calls | None seen | None seen |

Two other things showed.

- **A late import still slept,** for three times as long as it had worked. That was wall time, and on a full machine it is mostly a wait for a processor. The host took 10 s over half a second of work. So the deadline of 19 s bound nothing, and a slightly fuller machine moved the end by seconds. Past 25 s reads are refused too. This accounts for ends of 24 to 37 s.
- **A site leaves the feed, and stays off it.** A burst makes a link with room look full, which is remembered for a minute. The site then serves through its parent, and gets the feed as backlog. Each parcel for that took 4 s from a busy node, which is as long as recent batches are kept, so the next gap needed a parcel again. One site took five in a row. This may be the 151 s, but that run was not traced.

## Options

These are 400 nodes on 32 cores, with `tidewater`'s load and only its first split and heal. Builds took turns, in two series. One copy was read at the end, so `identical` was not tested. Brackets have the processor seconds that other tenants took.

| Build | Readable after, s | Longest wait at the heal, s |
|---|---|---|
| Before | 28.5, 27.8, 24.9 | 7.1 (520), 3.3 (270), 2.4 (13) |
| At once: no pace for uploads, the host or serving keepers; 6 s for the rest | **14.3, 25.6, 15.9** | **13.5 (480), 15.4 (592), 15.0 (156)** |
| Before, in the second series | 37.3, 23.7, 27.8 | 15.7 (830), 3.2 (43), 4.8 (44) |
| No sleep past a time: the host at once, serving keepers by 17 s, the rest by 21 s | 21.3, 21.3, 21.3 | 5.3 (146), **14.4** (50), 5.0 (5) |

Both candidates also had the two changes that [the patch](when-a-parcel-is-joined.patch) keeps, with the rest of the second:

- An upload queues twice what its link took since the last pass, and not just 128 KiB. A host with passes of 150 ms had needed 15 s to send 13 MB.
- A late import gets the store for half of each pass's length, in short turns. With one chunk between two passes, a saturated host needs 340 passes.

In two of those six runs, sites left the feed 4 s after the heal, before any import, and their writes waited over 14 s. No run without the longer queue did that. So I suspect its bursts, but did not run it apart.

**The host has no margin at a heal.** One second in, long before a parcel, the median write already waits 1.1 s. In the simulator its loop then runs 46% of the time and waits 53%, and saves 26,000 of 30,000 writes a second. Whatever a merge does sooner is taken from a backlog that is barely draining. The host's own quick import raised the p99 of those seconds by about 1.5 s.

**Chosen:** only the rule that an import never sleeps past its time. The host and the serving keepers have until 16 s, and the rest 21 s. A keeper that has left the feed joins at once, and a small parcel no longer takes 4 s. **This exact build was not run at full size.** It is the last row without the parts that I suspect of the waits.

**Not built: joining chunks as they come.** A join is under 1 s of work, so the overlap could save no more than that. But no read of several keys is served during a join, and tokens then name all of the parcel. That would last for the whole transfer, and after a cut for the whole split.

## At once, while the copy keeps up

Since [links allow for long passes](long-passes-and-links.md), the host, the standby and each site's hot keeper join at once. They fall back on the pace only while their copies trail the host by over 0.4 s. That lag shows a busy host or relay, which a keeper's own passes do not.
Only a spare's chunks are spaced now. A spare's apps use the hot keeper meanwhile.

These are 400 nodes on 32 cores, with `tidewater`'s load, a split of 32 s and its heal, in the order of the runs. "Before" is the same build without this, the links' and the window's changes. Both were traced, and one copy was read at the end, so `identical` was not tested.
**Other tenants took much of the machine, and less from the later runs,** so only rows with a like figure compare.

| Build | Processor seconds withheld | Longest wait at the heal, s | Uncertain at the heal | Readable after, s | From ordering to a keeper, 1 s in, ms |
|---|---|---|---|---|---|
| Before | 1,281 | 14.4 | 18,602 | 19.4 | 782 |
| Now | 1,019 | 14.4 | 557 | 21.6 | 366 |
| Before | 1,323 | 13.2 | 2,762 | 19.3 | 626 |
| Now | 736 | 10.9 | 385 | 16.9 | 320 |
| Before | 734 | 9.0 | 0 | 17.1 | 605 |
| Now | 298 | 2.3 | 0 | 8.0 | 294 |

The feed's lag is halved in every run. The one like pair shows no gain in the longest wait: there the new build's median was 2.0 s while the joins ran, 8 s in, against 0.7. So on a machine that is that short, 0.4 s of lag may be too late a sign.
Only the last run kept the 5 s. Its parcels were built after 2.0 s, were whole after 5.0, and had been joined by the hot keepers after 7.3.

## Left

- **The goals of 0.8 s and 7 s are missed.** In the calmest run the island saved 12,000 writes in the heal's first second, while 4,500 asked for their keys. In the next the host's process took 0.83 of a core, with passes of 30 ms and 0.33 s in its inbox. It also builds its side's parcel and relays the other's.
- A parcel takes over 1 s to build there, and nothing is sent until it is whole.
- The pace and its deadlines remain, for spares and for a machine that is short.
- In the run with 1,019 s withheld, keepers still left the feed ten times, and one path was called thin.
