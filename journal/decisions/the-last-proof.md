# The proof of 0.6.0

## Questions for borrowed machines

Written before each was borrowed. The team's own machine is shared by eight workers, so it cannot run 400 nodes.

1. On one machine of 32 cores: which workloads of `--random SEED --full` collapse, and where does their time go? Seeds below 400 are for tuning.
2. On the same: does a given change shorten the waits of the whole job?
3. On four small machines: does disk format 8, and the conversion from format 7, keep every saved write through real power cuts? A killed process keeps the page cache, so one machine cannot tell.
4. On one machine of 32 cores, with the final code: do five unused seeds of each family, `storm` and `storm-conflicts` keep every promise, and where does `tidewater`'s time go now?

`docs/figures.md` has the results. This entry has what they do not say.

## What ran on which commit

The runs in turn, all the cases, the storms, the power cuts and seeds 401 to 403 ran on `8f48735f`. Two small changes followed: [a pop under an ID](../bugs/put-back-pop-forgot-its-doubt.md), and [the pace of shedding](../bugs/shedding-filled-a-thin-link.md). The small fleets, both storms of 400 nodes and seed 404 ran with them.

## Seeds for tuning

| Seed | Build | Cores stolen | Longest wait | Never saved |
|---|---|---|---|---|
| 301, on 25 cores | Before the last changes | 0.2 in calm | 13.4 s | 3.7% |
| 302 | The same | 1 to 5 | 14.8 s | 3.2% |
| 302 | [Busy counters](busy-counters.md) | 5 to 11 | 14.6 s | 10% |
| 302 | Also [large sites](large-sites.md) | 4 to 14 | 15.3 s | 20% |
| 302 | The same build | 0.1 in calm | **3.3 s** | 0.04% |
| 303 with every type | Before; halfway; after | 0.1 in calm | Over 15 s | The generator died; 67%; 59% |

The same build both passed and collapsed, so one run on a shared machine says more of the machine than of the build. The two runs with the most stolen time were each the first on a new machine. Touching all its memory first seemed to help once, and did not help later.

## Unused seeds

Seed 401 had one late write. Seed 403 waited 12.7 s in one merge, and recovered.

**Seed 402 collapsed with almost no time stolen, and with 3 to 4 cores idle.** Two seconds after the heal, the keepers of the four sites behind one link found that the feed came too late, and served through each other. That link was then called too thin, at 21 of its 73 Mbit/s. The first site's parcel came 20 s later. The sites behind it caught up and fell off again, and a third of all reads were refused until the load ended, 45 s after the heal. This is the old tail: one mistake that outlives its cause. Leaving the feed puts a site's reads on the very link that was late. It was not traced further, and it is the first thing to mend.

**With every type the job collapses, and takes all 32 cores.** Seed 404 saved 22% of its writes, and its copies were final just after the 30 s. A fifth seed did not run.

## Power cuts

The mesh was founded and loaded on 0.5.0, and lost power under load. It started on this release, and lost power again about 0.1 s later, before the host had opened its folder. Then it lost power in calm, in a split, a second into the merge, on the host's machine alone, and in calm again. Unsynced writes were dropped each time. Every promise held in 3.9 million checked operations, and no node logged a warning. That is one run, with no delay or loss added.

## Not asked

`ocean` and 300 sites were skipped, since drills on one machine still fail at that load, and 44 sites already wait 12 s.

## Cases

Of the 702 cases, 667 held, 30 are listed as open, and five did not hold at a load average of over 100. One lacked an emulator, and held once it had one. `proxy-brief-hold-loses-next` showed an old loss, which is now listed. The other three held when they ran again on the last build: two had failed in their set-up, and `unread-replies` had seen an election.

## `district` beside the first whole version

Three runs of each in turn, each with its own drill and checker. All passed.

| | `1cb0751` | `8f48735f` |
|---|---|---|
| Stolen, s | 117; 25; 15 | 8; 3; 1 |
| Wait at the split, s | 0.85; 0.84; 0.80 | **2.82; 2.75; 2.73** |
| Wait at the host's crash, s | 0.94; 0.91; 0.95 | 0.60; 0.63; 0.67 |
| The merge is readable after, s | 4.1; 3.2; 3.7 | 1.5; 2.0; 1.5 |
| A calm write, p50, ms | 47; 43; 42 | **50; 49; 49** |
| A read, p50, ms | 0.6; 0.5; 0.5 | **5.9; 5.9; 5.8** |
| `UNCERTAIN` answers | 977; 958; 938 | 377; 368; 369 |
| Refusals | 56; 53; 54 | **2,251; 2,165; 2,070** |
| Processor seconds of the whole run | 2,483; 2,440; 2,399 | 1,335; 1,269; 1,243 |

The longer wait at a split is the patience that keeps a short break from making a second host. Reads are slower since most nodes are now caches.
