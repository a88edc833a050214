# Where a cache's time goes, and why there is no thin leaf

**Problem.** In `tidewater` 364 caches took about 11 cores: 35 µs a command, against a floor of 15. Their keepers took 7.6 µs a command, and the bench 5.4 cores.
A cache's read had a p50 of 17 ms. **The goals of 15 µs and 9 ms are missed.** Caches are 4% cheaper, and the bench a fifth.

## The profile

Shares of the caches' time in calm, from `perf` of a whole full-size run before these changes.

| Part | % | Can it go? |
|---|---|---|
| The kernel: apps' sockets | 15 | No. It is the load |
| The kernel: packets | 7 | Only with fewer exchanges |
| Sleeping, waking and polling | 10 | Only with a longer beat |
| The log of increments, and Go's monitor thread, which it wakes | 7 | See below |
| Connections: parsing, guards and replies | 19 | In part |
| The front: jobs, results and served states | 10 | In part |
| Links | 6 | In part |
| Whole passes, proofs and adverts | 13 | In part |
| The collector | 4 | In part |
| Other | 9 | |

No function of the product has over 1%. **The same code takes 1.5 µs for a pipelined `GET` when it is warm,** sockets included. With only the reads of `tidewater`, a cache takes 20 µs for each.
The writes add about 135 µs each. So what is paid for is the first touch of code and data, after a dozen other processes have had the core.

A second path that passes an app's bytes to the keeper could save at most the rows for connections and the front, which is 3 cores. It would still have to parse, to tell reads from writes, and to keep what it has shown.
Writes are two fifths of the cost, and their guards need the app's socket, so they cannot move to the keeper. The rest would move to the one loop that serves a site. I judged the gain at 1 to 1.5 cores, for every session promise written twice, **and did not build it.**

## What each change gained

| Change | Gain by itself | How it was measured |
|---|---|---|
| The emulator wakes every 0.5 ms and the generator every 1 ms, in a crowd. Their calls bypass Go's scheduler | The bench took 44.6 and 48.0 s, against 57.6 and 59.4 | 196 nodes on 18 cores, in turn. The first pair had 22 and 295 s stolen, the second under 1 |
| A path is short by its round trip less the time in sockets | A hot keeper's packets of repairs: 2,383 and 3,404 in 5 s, and then 48 and 79 | Counters, 196 nodes, one run each. The first run was more starved |
| A leaf answers a roll call in a short pass, and does not hand it back to its hubs. Far alarms ring together. A `DEL` looks for no trace where there has been none. The collector has 6 MiB of room, not 3 | A cache: 28.6 → 27.7 ms a second, and 3 MiB more. They were not measured apart | [Side by side](cold-passes.md), one run |
| Large buffers are used again, on links too | `GET` of 4 KiB, in µs: keeper 27.4, 24.1, 25.7 → 8.4, 8.0, 8.6; cache 14.1, 12.3, 14.0 → 9.8, 9.3, 10.4 | `redis-benchmark`, 32 connections, 16 deep, in turn |
| A reading has a collection's type, and its head is decoded once and in place | `HGET` on the cache: 6.8, 6.5, 6.8 → 5.5, 4.6, 5.3. The keeper's 6 to 7 is unchanged, and so is `HGETALL` | The same, 32 deep |

All of the product's changes together, on 400 nodes in calm for 65 s with 218,000 keys, on 32 idle cores, in turn, with one bench:

| | Without | With |
|---|---|---|
| Caches, processor seconds | 704, 696, 703 | 677, 677, 672 |
| Keepers | 626, 620, 623 | 613, 614, 611 |
| A cache's read, p50 ms | 17.1, 15.3, 15.6 | 15.5, 15.3, 15.2 |
| p99 | 99 (40 s stolen), 45, 48 | 46, 49, 44 |
| LAN packets, millions | 13.3, 13.5, 13.5 | 13.4, 13.4, 13.4 |

**Repairs on a LAN fed an overload.** On a beat no round trip is under 6 ms. A link remembers its least for a minute, and then took the LAN for a long path. So a starved keeper sent up to 30% of its packets as repairs.
Short runs on a quiet machine hide that, as the last row shows.

**The bench delivers nothing early.** An earlier trial sent packets up to half a beat early. Now each hop reads about 0.3 ms high, and a reply up to 1 ms. The first form timed a crossing packet's second stage from when it was due, and so could reorder a link with no jitter.
What is left of the bench is mostly the sends that are the load: `sendto` is half of it.

## What failed

Two runs with all variants side by side, on six to eight caches each, with a probe that adds ten reads a second.

| Variant | A cache's ms a second | Read p50; p99, ms | Kept |
|---|---|---|---|
| A beat of 8 ms | 33.7, 34.1 | 14.0, 14.3; 36, 36 | Yes |
| The rest ends when a read's answer comes ([patch](wake-at-the-answer.patch)) | 36.5, 37.4 | 11.8, 12.1; 33, 27 | No: a core for 2 ms |
| A beat of 10 ms | 32.5, 33.3 | 16.1, 15.7; 41, 36 | No |
| Of 13 ms | 31.7, 31.6 | 16.8, 16.3; 37, 39 | No: reads are over their goal already |
| No log of increments, as a bound | 33.4, 33.2 | | No |

- **Wrong guess: that wake-ups are most of it.** Two fifths fewer save 6.5%.
- **The goals for a read and for processors pull apart.** A read waits half a beat to leave. Its answer takes about 7.5 ms, so half of them miss the next beat. With no beat the p50 was 7.3 ms, on a machine with room.
- **A mapped file for the log of increments** would need no call. But a page fault on a hung disk would stop the node's only thread, so it was not built.
- **Placement.** Within one run of 196 nodes I tried no confinement, caches on their own cores, one core for each cache, and `SCHED_IDLE` for caches, three times each. None beat the spread that stolen time gave. `SCHED_IDLE` halved the keepers' wait for a core when nothing was stolen, and gave the worst sample when 5.6 cores were.
- **Reading a keeper's cells with no decode** was not built. Decoding and encoding are 3% of a hot keeper, and its packets 28%. Serving off the loop would not cut either.

## What stands in the way

The kernel's rows and sleeping are 3.5 cores at this beat, and the rest is cold code with no peak. A real cache has a processor of its own, and needs 3% of it.
A client that waits for each pipeline also pays for the beat on a noisy machine: 102,000 reads a second, against 144,000 with none, in one run each.
