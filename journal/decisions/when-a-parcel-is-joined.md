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

## Left

- The goal of 7 s needs the host's margin first. With room it is near: on 68 nodes the first candidate's serving keepers had joined after 4 s.
- A paced join keeps a copy from reads of several keys for over 10 s. Quick joins at staggered times would load the machine no more.
- Why a link with room is found full (`link/capacity.go`: two readings of one burst were enough), and why the site does not come back.
- A sorted set of a million members, rewritten on both sides, merged in 18.5 s with the first candidate, and in 34.7 s with the second on busier cores. A member's join takes 12 µs, against a key's 1.5: two fifths for the two trees of its index, a fifth for its head's verdict, and a sixth for its state.
