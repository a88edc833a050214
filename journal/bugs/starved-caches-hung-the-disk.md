# Starved caches hung the disk that all nodes share

This is what turned a slow heal of `tidewater` into [a lasting collapse](../decisions/main-job-at-full-size.md).

**How it showed.** A full-size run lost 9 of its 24 cores to other work, by accident. Six seconds after a split, with no heal, every keeper's sync took 7 to 17 s, and no write was saved again.
The disk was nearly idle: 5 MB/s, at 0.7 ms a write.

**Cause.** A profile of the kernel had the syncs in `wbt_wait`. Linux's write throttle has about 16 places for a disk. It gives a free one to the longest waiter, which must then get a processor to use it.
While a node is absent, each of 364 caches saves `meta` once a second, with two syncs. Each sync needs a place two or three times. So the queue grows once a cache waits about 10 ms for a core, and every keeper's sync joins it.
The disks then count as hung and the hosts change. Each new epoch makes every cache save again, so the state outlasts its cause.

**Wrong guesses.** Log frames synced into holes, larger checkpoints, and parcels ahead of the log. In a heal with imports and checkpoints at 300 to 470 MB/s, a write to the device still took 0.2 to 0.4 ms.

| Option | |
|---|---|
| Save less often, or with no sync | Not built. A cache could then show an older value after a power cut |
| `O_DIRECT` for the log, which the throttle lets pass | Not built. The flush after it still queues |
| Put caches' folders in memory in the drill | Not built. It would hide the fault from anyone who runs many nodes on one disk |
| **A kernel thread does the syncs of `meta`,** by `io_submit` | Chosen. It never waits behind a starved process, and nothing becomes less durable |

**By itself.** 400 nodes at full load on 16 cores, with 200,000 keys, for 16 s. `base` leaves at 3 s. One run each, and other work took 1 to 5 cores, somewhat more in the first.

| | Before | After |
|---|---|---|
| A keeper's sync with its wait, p50 of each second | 1,500 and 2,300 ms, and then none ended | 1 to 31 ms |
| Writes saved | 2% | 98% |
| In the last second | None saved | p50 149 ms |

**Test.** `TestASyncOfTheSmallStateWakesItsThreadOnce`, which fails without the fix. The filters that make syncs slow or fail in tests now catch `io_submit` too.

**Left.** A cache's first save in each run replaces the file, with ordinary syncs. Where the kernel refuses `io_submit`, every sync is ordinary.
