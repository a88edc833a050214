# The last cuts in processor time, and where the peaks of memory come from

**Problem.** `tidewater` took 10.4 cores on caches and 10.3 on keepers, against goals of 7 and 6. **Both are still missed:** one full-size run after this work took 10.4 and 10.2, which is no measurable change.

## How it was measured

Two sites of 3 keepers and 30 caches ran on six cores, at `tidewater`'s rates for each node. Three keepers of a third site took the rest of the 30,000 writes a second.
Other work shared the machine, and an unchanged cache took from 17.8 to 26.5 ms a second. So [variants ran side by side](cold-passes.md) in one run. Equal groups agreed within 1%.
The machine has no hardware counters, so cache misses were not counted. A cache had about 300 context switches a second, a keeper 1,800, and one that serves caches 3,400.

## Each trial by itself

Milliseconds a second, without and with. One run each, but for the last row.

| Trial | Cache | Keeper that serves caches | Other keeper | Kept |
|---|---|---|---|---|
| A profile-guided build | 25.1; 25.4 | 376; 382 | 166; 169 | No |
| Scheduler slices of 300 µs | 22.9; 25.0 | | | No |
| Of 100 µs. The wait for a core fell by 28% | 22.9; 27.1 | | | No |
| Each pass first loads the 800 to 1,400 lines that most passes change | 25.4; 25.5 | | | No |
| The same, with their neighbours and what they point to | 25.4; 27.0 | | | No |
| The store outside Go's heap, in huge pages | | 383; 363 | 184; 177 | No |
| **The small changes below,** two runs with the sites swapped | 26.5; 26.2, and 26.4; 26.3 | 377; 363, and 364; 361 | 191; 186, and 202; 199 | Yes |

The small changes were not measured apart, since each is below the noise:

- A keeper fetches the memory of several reads together, and leaves out the rows, which only writes need. Dropping freed keys fetches in groups too.
- A keeper that collects garbage by itself is not swept after each long job. Its page faults fell from about 370 a second to between 10 and 70. It keeps 7 MiB more between jobs, and its peak is within 4 MiB.
- A connection remembers its last command's entry. Rounding no longer makes a node read the wall clock. A run of recent keys is made at its full size.

The huge pages' prototype never freed a page. Doing so safely needs a second allocator for cells, tables and rows, for about 0.4 cores at full size. It is the next thing to build.

[last-cuts.patch](last-cuts.patch) has the trials of loaded lines and of huge pages. The profile-guided build changed no code: it put a CPU profile at `cmd/atoll/default.pgo`, which is not kept.

**Wrong guess:** that a cold pass is mostly a chain of misses in its own data, which could overlap. Loading those lines together took about 6 ns each on a quiet machine and 33 on a busy one, and saved no more than it cost.

## Each role at full size

Cores, from a profile of that whole run, with its faults. It kept every promise. Its calm p99 was 526 ms, and 3 to 5 cores were idle in every 5 s, merges included.

| Keepers: 10.2, floor about 3 | | Caches: 10.4, floor 4.5 to 6.5 | |
|---|---|---|---|
| Applying the feed | 2.3 | Apps' connections, of which 1.7 are system calls | 3.5 |
| Receiving packets | 1.4 | Receiving packets | 2.0 |
| Making and sending them | about 1.2 | Making and sending them | 1.1 |
| The log; other disk jobs | 0.7; 0.6 | Sleeping, waking and Go's monitor | 1.4 |
| Sleeping, waking and Go's monitor | 0.6 | The log of increments | 0.3 |

## Memory

| MiB, sampled every 5 s | Before the first fault | At the end | Peak |
|---|---|---|---|
| Median keeper; largest | 223; 244 | 257; 270 | 348 |
| Median cache; largest | 36; 40 | 47; 51 | 62, by the drill's report |

**The keepers' peak is one parcel.** After the host's kill, a cache fetches a whole copy. Its sender's heap then had 109 MB of cloned bytes, which I take to be the parcel's chunks. Otherwise no keeper passed 289.
Sending a parcel from a file would meet the goal of 300. A cache grows steadily. In the one that became a keeper, served states had 10.6 MB, and the table of each key's last writer 2.2. About 20 MiB is the shared program.

## Beside the release before

`bench/peers` at the host, on six busy cores, alternately:

| | `6aed5c2` | Now | Valkey, one thread |
|---|---|---|---|
| Thousand saved writes/s | 18.8, 21.6 | 22.6, 20.8 | 9.9 |
| The same, 32 deep | 153, 138 | 152, 143 | 112 |
| One client's write, p50 ms | 4.2, 5.3 | 5.7, 5.0 | 8.0 |
| Thousand reads/s | 97, 113 | **84, 77** | 67 |
| The same, 32 deep | 1,515, 1,838 | **1,444, 1,295** | 805 |
| Peak MiB | 284, 284 | **316, 313** | 285 |

The losses in reads and memory are not mended, or traced. A filled host had 293 MiB before the small changes too.

The [cache's loss with long pipelines](admission.md) did not show again. Four clients with pipelines of 1,000 and 3-byte values saved 141, 132 and 114 thousand a second before, and 171, 128 and 141 now. That entry used 100-byte values.
