# What ordering costs the host

**Problem.** In calm `tidewater` the host took 15.6 µs a write, against a goal of 9, and its loop is what fills in [a merge](host-asks.md).

| In one profile | µs a write |
|---|---|
| Links and their system calls, as it also relays | 5.8 |
| Ordering, with decoding | 4.6 |
| Applying | 2.5 |
| The rest: the log, the collector, scheduling | 2.7 |

## Changes

`BenchmarkCommands` over 2 million keys, which includes applying, and `BenchmarkRequester`. Three alternate runs on a busy machine, in ns and bytes allocated:

| | `SET` | `INCR` | A keeper's request |
|---|---|---|---|
| Before | 1,846 to 1,861; 383 | 2,241 to 2,413; 847 | 699 to 972; 439 |
| States are made in memory that is used again, and buffers have their size at once | 1,665 to 1,801; 127 | 1,616 to 1,827; 159 | 505 to 696; 326 |
| Also, requests are decoded and their keys fetched 32 at a time | 1,450 to 1,555 | 1,508 to 1,970 | |

A keeper also no longer looks up each write's key to send the host a state that the host itself wrote in the last 0.1 s. That was not measured apart.

**On real processes the two rows gave about 4%, and their ranges touch.** Six keepers on four cores, 20,000 writes/s, of which each takes a sixth from its own apps. The whole process, in µs for each write of the island:

| | Host | Standby |
|---|---|---|
| Before | 23.4, 23.4, 23.7 | 18.3, 19.6, 18.8 |
| After | 22.6, 23.4, 21.9 | 17.7, 18.3, 17.4 |

So the goal is missed. Even free ordering would leave 11 µs, and links are the next bottleneck.

## Not built

| Idea | Why not |
|---|---|
| One batch each 10 ms | A prototype saved a fifth on the standby, for 7 ms on each write. The calm p99 is already 40 ms over its goal |
| Requests gather for 2 ms at each keeper and relay | The same, at each of up to five hops. On a crowded machine the loop's own beat already puts a pass's messages in shared packets |
| Decoding a bundle once, not twice | 0.3 µs, and a bad bundle would be found only halfway through |
