# Taking processors back

**Problem.** `tidewater` took 20.3 cores on its nodes and 5 in the bench, against a goal of 17 in all. **That goal is missed, and most of the gain is the bench's.** The profiles are flat, as [earlier ones](where-a-cache-spends.md) were, so I looked for costs that all code shares.

## How it was measured

Two sites of 27 nodes ran on four cores, at `tidewater`'s rates for each node. For keepers, one site of 27 followed 30,000 writes a second on 2 million keys. Separate runs differ by a tenth. So variants ran side by side, on 12 to 24 caches each, and the figures are milliseconds a second from `schedstat`. Equal groups agree within about 2%. Each row is one run.

## The product

| Change | Gain by itself | Cost |
|---|---|---|
| The collector gets more room once collections come within 400 ms, not 100. The sweeper no longer gives that room back while it is in use | Collecting and sweeping fell from 3.5 to 1.7% of keepers' time in calm, and from 4.3 to 2.5% in a merge | The busiest keepers had 20 to 30 MiB more |
| A cache finds what it has shown beyond its keeper in one pass, with no lookups. Any listing after a merge needs that, even `INFO`'s count of keys | It had been 1.3 and 4.7% of caches' time in the heals of two full-size runs. With 45,000 entries it now takes 5, 9 and 5 ms, from 40, 33 and 41 | None |

## The bench

| Change | Gain by itself |
|---|---|
| In a crowd, the drill has the program's file cached in huge pages | A cache: 32.4 to 29.2. Keepers took 2 to 9% less, in separate runs |
| The emulator takes and sends packets that are due together as one message | Its sends fell from 29 to 24% of the bench's time, and its reads from 12 to 10% |
| A crowd's nodes get no clock file unless an event moves a clock | Reading it was 0.6 to 1.1% of a cache's time |

**The huge pages are the stand-in's gain.** A real node keeps its processor's table of pages. One in a crowd loses that at every turn. A node must not ask for them itself, since that call [has frozen nodes](../bugs/huge-pages-froze-a-node.md). To compare releases fairly, run both with this drill.

## At full size

One `tidewater` had four groups of about 90 caches side by side, on two copies of the program. These are three of its spans of 20 s. The other seven under load gave the huge pages 6 to 7% too.

| A cache's ms a second | In the first split | After the host's crash | Near the end |
|---|---|---|---|
| Small pages | 33.0 | 30.5 | 31.7 |
| **Huge pages** | 30.8 | 28.7 | 29.6 |
| Those, and sleeping in the kernel (see below) | 29.8 | 27.7 | 28.5 |

So they gain 6 to 7% there, and not 10. **Whole runs do not show it,** since machines and stolen time differ by more:

| One run each, on different machines | Keepers' cores | Caches' | The bench's | Calm p50; p99, ms | Longest wait, s |
|---|---|---|---|---|---|
| With only the huge pages | 9.5 | 10.2 | 5.0 | 147; 958 | 4.7 |
| With all but the clock file, and half the caches on small pages | 9.2 | 10.5 | 4.5 | 117; 669 | **5.5** |

Both lost up to 4.5 or 4.8 cores to other tenants, and the second has others' changes too. Neither lost a write or gave a wrong answer. The second broke the promise of 5 s, at `camp` as `base` left.

## What failed

| Variant | Without | With | Why it was left |
|---|---|---|---|
| A profile-guided build | 32.4 | 33.2 | No gain |
| All 12 MiB of the heap in huge pages, however long the start takes | 25.8 | 25.5 | No gain. In a crowd the 250 ms run out after about 7 MiB |
| That, with the heap below them left unused; and with 18 MiB | 25.8 | 26.0; 25.5 | No gain |
| The whole heap collapsed from outside | 25.6 | 24.1 | The rows above did not repeat it, and a node cannot do it |
| The same on a spare keeper | 129.7 | 130.5 | No gain |
| A resting cache sleeps in the kernel, and keeps Go's processor ([patch](processors-back-raw-sleep.patch)) | 24.6; 26.8 | 23.6; 25.7 | It waited 15% longer for a core. Every other goroutine would wait for the rest's end, and a blocked sync would hold the loop for up to 20 ms |
| A muted file leaves the epoll set (the same patch) | | | Waking readers fell from 12.6 to 10.1% of the bench's time. But adding a file again can fail |
| Short time slices for keepers | 82, 86 | 82, 81 | These are a write's p50 in ms. No gain |
| No log of increments, as a bound | 32.4 | 29.5 | See below |

- **Wrong guess:** that Go's spinning threads or `GOMAXPROCS` mattered. A cache already runs on one thread. Its scheduler and monitor take 12%, and a quarter of that is the kernel's switch.
- **Wrong guess:** that a keeper's waits for memory were for its table of pages. Huge pages did not shorten them.

## What stands in the way

- **The log of increments is 9% of a cache,** the largest single part that is not the load itself. Each write wakes Go's monitor thread, which then runs twice. Any call that hides from the monitor lets a hung disk stop the node. Shared memory would not, but a container's restart loses it.
- **A third of a cache is the kernel's sockets and sleeping.** No function of the product has over 1% of a cache, or 5% of a keeper.
- **Waiting for a processor is mostly not a queue.** With 6.5 cores idle, the bench's threads still waited 0.7 times as long as they ran, at the highest priority. That suggests the time to wake a virtual core, but I did not trace it.
- **`convoy` is as flat.** In a cut of 46 nodes, sleeping and waking took 14%, syncs 12%, packets' calls 11%, and the view and election 12%. Nothing was changed for it.
