# One beat, sized by its events

**Problem.** A busy loop had two ways to save wake-ups. A *rest* held only packets, from 700 a second, which no cache reaches. A *doze* held everything, but began only once wake-ups were 1 ms late.
So 364 caches woke for each event until the machine was full, and then the host and the relays dozed too, for up to 32 ms.

## What each length gains

One run of `tidewater`'s calm load on 400 nodes, with the beats fixed from outside and changed every 6 s. The app port already ran on one thread.
Low-priority jobs filled the idle cores, so compare only within the table. Figures are for the last 4 s of each setting.

| Beat of caches; keepers, ms | Cores: caches; keepers; bench | Write p50; p99, ms | Mean read, ms | Reads over 35 ms |
|---|---|---|---|---|
| The old rule | 11.3; 7.9; 5.8 | 113; 189 | 15.5 | 4.5% |
| 0; 0 | 11.9; 9.3; 6.5 | 140; 254 | 17.0 | 9.0% |
| 0; 2 | 11.8; 7.8; 6.2 | 109; 182 | 12.6 | 2.3% |
| 4; 2 | 11.2; 7.9; 5.2 | 128; 215 | 14.4 | 2.0% |
| 6; 2 | 9.9; 7.9; 5.1 | 103; 162 | 15.3 | 1.7% |
| **8; 1** | 9.2; 8.3; 5.1 | **95; 156** | 14.9 | 1.9% |
| 8; 2, while `perf` ran | 10.3; 8.6; 5.4 | 120; 191 | 18.3 | 5.6% |
| 8; 4 | 9.9; 7.7; 5.2 | 127; 197 | 18.3 | 3.9% |
| 8; about 7 | 10.0; 7.5; 5.3 | 149; 228 | 18.9 | 4.2% |
| 12; 4 | 8.9; 7.7; 5.2 | 139; 210 | 20.7 | 6.4% |

A keeper gets most of its gain from the first millisecond, and each further one costs a write about 9 ms, since it passes many keepers. A cache gains only once a beat gathers two or three events.

## The rule

A beat lasts until about three events have come, from 1 to 8 ms, and at most 2 ms on a keeper. It holds everything but the disk's completions. It needs a machine that wakes the loop 0.2 ms late:
a node with a processor of its own has nothing to gain, and its clients would wait longer. On a starved machine a cache's beat still grows, as the doze did.

## What is left

- A lone client that waits for each answer looks busy until the first beat shows that it is not. With a fixed pause of 2 s after such a beat, its read's p99 on a crowded machine rose from 7 ms to between 12 and 17.
  That pause also took caches off the beat just as a split's backlog arrived. It now starts at nothing, doubles up to 3 s, and ends once the node is idle.
  A first form that went up to 8 s, and outlasted idleness, kept a quarter of the caches off the beat at the start of two runs, which then waited 7 and 11 s. The shared disk was slow then too, with syncs of 200 to 400 ms.
- As the machine gets room, keepers leave the beat and take about one core more. So their cores overstate what they need.
- The emulator and the generator are unchanged. Of their 5.3 cores, 2.8 are the sends that are the load itself.
