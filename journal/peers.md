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
