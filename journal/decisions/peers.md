# Speed beside Valkey

The goals were twice Valkey's saved writes, twice its pipelined reads, more unpipelined reads, and less memory. Figures are from a quiet
32-core EPYC virtual machine unless they say otherwise. Single runs vary by 15% or so.

## A fair benchmark
- `SET` and `WAITAOF` in one packet took a lone client 1,005 ms; `WAITAOF` after the `OK` took 0.8 ms. So both ways are tried, and the faster counts.
- Unpipelined reads by the generator's threads: Atoll 125,000 with 32, 261,000 with 8, 249,000 with 4, 175,000 with 2. Threaded Valkey
  213,000 with 32, 368,000 with 8, 342,000 with 4. So it has 8.
- Valkey's I/O threads change the verdict: 33,300 to 56,500 unpipelined writes, and 92,800 to 325,000 reads.

## Pipelined writes
The host's loop was full. On a busy machine it spent 42% ordering, 32% in `sendmmsg` and 18% applying.

| Step | Writes/s at the host, 32 deep |
|---|---|
| The start | 170,000 (153,000 to 181,000) |
| A cheaper sequencer, and one batch a step | 186,000 (164,000 to 222,000) |
| The same, with a trial of UDP_SEGMENT and UDP_GRO on the socket (`b47a28b`, since reverted) | 295,000 (291,000 to 327,000) |

- **Sequencer.** It runs a request once and rewinds the batch if that proves too large, where it used to try it first. It fetches a bundle's
  keys together, borrows states without allocating, and keeps pending states in a ring whose hash chains need no deletion. Ordering fell to 24% of the loop,
  and sending rose to 41%. Alone, the gain is inside the noise.
- **One batch a step.** A proposal took 17 ms to be confirmed while the standby's sync took 2.3. The host ordered its whole inbox before it sent anything.
  With the socket's change, in single runs: 238,000 with no limit; 264,000 and 290,000 with two; 301,000 with one.
- **Wrong guesses.** Against 238,000: GOGC=100 gave 235,000, no checkpoints 227,000, and 128 KiB batches 225,000.
- A checkpoint kept making new zstd encoders, 870 MB of them in one run, because the pool was emptied between chunks. It now keeps one.
- **Not built.** Applying off the loop, since the sequencer would wait for the same lock. Sending the standby each batch once. Dropping a
  batch's overwritten entries.

## Unpipelined writes
These are single runs with 100,000 keys and that socket. Of 4.1 ms a round, 2.8 passed between request and answer inside the host, and 1.4 of that at the standby; a sync took 0.53 to 0.66 ms. A batch gap of 0.1 ms
gave 63,900 against 62,400, for four times the batches, so the gap stays. On tmpfs the rate was 102,000, still under twice threaded Valkey. Syncing host and
standby together would save one wait, but then the standby would no longer have every write that can take effect.

## Memory
A key's cell was 112 bytes. Numbering writers and rounding to 4 bytes, not 8, took resident memory at rest from 271 to 255 MiB, and just after
the fill from 298 to 281 (the earlier figures are from a busy machine). The peak, 297, is still over Valkey's 284.

## With UDP trains in
The machine's speed drifted by more than most gains: the same program gave 316,000 and 511,000 pipelined writes/s five minutes apart, and one profile ran beside
a stray test. So only neighbouring runs compare. On a machine of its own, `af35d1c` against `f4cf3c6`, alternately, three runs each, at the host:

| | Before | After |
|---|---|---|
| Writes/s | 55,200 (50,500 to 55,500) | 60,100 (59,300 to 64,300) |
| The same, 32 deep | 281,000 (278,000 to 312,000) | 288,000 (288,000 to 329,000) |
| Reads/s | 263,000 (261,000 to 311,000) | 269,000 (257,000 to 277,000) |
| MiB, just filled | 289 (288 to 290) | 258 (258 to 259) |
| MiB, peak | 306 (306 to 307) | 276 (275 to 276) |

Both goals for writes are still missed: 1.5 and 1.3 times the better Valkey in the one whole run. A first, short run of the old code had 0.9 for both.

### Unpipelined writes
A trace showed the log's goroutine runnable for 0.2 ms before each sync, as long as the sync itself: Go keeps the goroutine woken last for the waker's thread.
And frames of over 8 KiB were synced into a hole. Microseconds for a write and its sync, one writer / three:

| | 4 KiB | 20 KiB | 100 KiB |
|---|---|---|---|
| Into a hole | 249 / 398 | 234 / 441 | 330 / 475 |
| After fallocate | 301 / 389 | 235 / 390 | 296 / 504 |
| Over written blocks | 122 / 226 | 136 / 259 | 198 / 370 |
| The same, O_DIRECT and O_DSYNC | 153 / 220 | 114 / 219 | 128 / 260 |

O_DIRECT gains little at these writes' sizes, and was not built. Thousands of writes/s with 100,000 keys, in two sittings:

| | First | Second |
|---|---|---|
| No change | 72, 68 | 74, 79 |
| Zeros ahead of larger frames (to 64 KiB in the first, 32 in the second) | 70, 76 | |
| **That, and an empty goroutine to take the log's place** (kept) | 78 | 83, 94 |
| Zeros, and the loop yields to the log | | 86, 93 |
| The kept two, and no least batch gap | 79 | 86, 96 |
| Those three, and the loop never rests | | 81, 100 |
| The kept two, on at most four threads | | 85, 93 |

Yielding would stall a node that has one thread. The gap is worth about 3%, inside the noise, and saves packets, so it stays. A round is now a chain of wake-ups
and two syncs, and the host's loop is about 60% busy.

The zeros cost disk writes: 3,699 to 3,951 MiB in one `district` drill each. Processor time (633 and 640 s), calm waits and a cache's memory stayed the same.

### Pipelined writes
The loop is 96% busy: ordering 39%, applying 25%, encoding its own node's requests 9%, sealing and sending 12%, compressing 5%. Much of it looks like waits for memory.

| Single runs | Thousands of writes/s |
|---|---|
| Small pages | 380 |
| Huge pages, by MADV_COLLAPSE of wholly resident stretches (`11d0930`, since reverted) | 375 |
| That, with the loop locked to its thread | 370 |
| That, on at most four threads | 398 |
| In another sitting: batches of 100 KiB; GOGC=50; neither, but under `perf` | 372; 419; 341 |

The huge pages were there (474 MiB over three nodes) and the profile did not change. Perhaps the hypervisor's own pages are small; bare metal may differ.
Argument lists are now used again, which takes 80 bytes of garbage from a write; it was not timed alone. Applying off the loop is still not built. It could give
1.4 times at most, less the sequencer's waits for the store's lock.

### Memory
| Single runs | A cell | MiB, just filled | Peak |
|---|---|---|---|
| Before | 104, and 108 once written again | 288 | 311 |
| Origin and writer as one number, in a plain state | 100, then 104 | 279 | 296 to 302 |
| Shared beginnings of keys kept once | 88 | 256 | 278 |

The second step depends on the keys: these share 15 bytes, and in `district` the largest keeper went only from 97 to 96 MiB. It costs a copy of the key in scans and exports,
which was not timed, and a byte for an unshared key of 64 to 127 bytes. Keeping fewer recent batches would save up to 20 MiB more, but only they carry answers, so they stay.

## A regression that did not repeat
Three alternate runs on a slow machine had pipelined writes 17% lower at `2bedce8` than at `05a9c8a`, with 2 s samples. Two rounds of 4 s samples on the usual machine showed none: 288,000 to 305,000 before and 297,000 to 298,000 after.
Rarer checkpoints (288,000 to 293,000) and no doze (282,000 to 309,000) changed nothing either.

## After the one-thread app port and the cheaper log

Alternately, on one machine with little else, with 1.5 s for each figure. Figures are at the host; at a third node. Valkey ran once, last.

| | Before (`5afd784`) | After (`f3b3c0b7`) | Valkey; with 8 threads |
|---|---|---|---|
| Saved writes/s, thousands | 79; 67 and 67; 60 | **62; 64 and 61; 59** | 43; 65 |
| The same, 32 deep | 290; 268 and 325; 368 | 374; 319 and 322; 286 | 295; 308 |
| One writer's p50, ms | 0.95; 1.40 and 0.81; 1.18 | 0.75; 1.07 and 0.67; 1.07 | 0.70; 1.30 |
| Reads/s, thousands | 410; 435 and 474; 374 | 459; 364 and 426; 428 | 100; 453 |
| The same, 32 deep, millions | 7.8; 8.0 and 8.0; 7.2 | 7.4; 7.4 and 7.3; 7.4 | 1.1; 1.6 |

Saved writes only match Valkey's here, and the goal is twice. Unpipelined writes at the host got slower. The suspects are the nested poller, and frames of 3 to 32 KiB that are now synced into a hole.

## Before release 0.4.0

One run at `4564cd3a`, on an idle machine that was about half as fast as the one before. The manual has the table. Saved writes are 1.0 and 1.1 times Valkey's, so **the goal of 2 is missed**.
The manual's run of an earlier release had 1.5 and 1.3, one writer at 0.52 ms, and a peak of 278 MiB against 312 now.

One writer waited **4.1 ms** at the host, which is two rests of a keeper. I built the node with `crowdedLateness` at an hour and at 1 µs, and ran each twice, alternately, with 100,000 keys on six busy cores.

| At the host | As released | Never rests | Always crowded | `6aed5c2` |
|---|---|---|---|---|
| One writer's p50, ms | 2.03; 1.14 | 1.13; 1.24 | 4.14; 4.18 | 1.04; 2.23 |
| Saved writes/s, 256 connections, thousands | 27; 30 | 41; 39 | 34; 29 | 47; 38 |

So the [beat](beats.md) is the cause, and it probably also explains the slower unpipelined writes above. **It does slow a quiet mesh.** The rule assumes that a lone client gives one event for each rest.
A lone write also brings packets from the other keepers, which is probably how it passes the bar of 1.5.

Not mended. Counting a keeper's records instead of its events would also take keepers off the beat in the 2.5 s after a split, just before the backlog comes. That needs runs at full size, which went to wrong answers instead.
