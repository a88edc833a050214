# Batches: a short gap, no coalescing, light compression

## The problem
Every keeper pays packets and perhaps a sync for each batch, and at full size the processor time per packet is the limit.
Larger or denser batches save packets, but writes wait for them.

Figures are from [the bench](write-tail.md). Waits are p50 / p99 / p99.9 in ms. *Spread* is the p99 time from a batch's
showing on the host to its showing on every keeper. Packets are thousands a second, from all nodes.

| Tidewater | Commit | Wait | Spread | Mbit/s | Packets | With 20 ms syncs: wait | Spread | Packets |
|---|---|---|---|---|---|---|---|---|
| Gap of 1.5 to 5 ms | | 47 / 88 / 101 | 59 | 20.4 | 124 | 148 / 227 / 257 | 157 | 120 |
| No gap | `c25b66a` | 46 / 86 / 100 | 60 | 23.5 | 149 | 146 / 229 / 256 | 144 | 142 |
| 5 ms | | 49 / 92 / 104 | 61 | 19.6 | 120 | | | |
| 10 ms | `5a05391` | 50 / 96 / 109 | 64 | 19.6 | 119 | 153 / 237 / 270 | 147 | 116 |
| 20 ms, 64 KiB | | 50 / 95 / 109 | 62 | 19.6 | 119 | 154 / 230 / 259 | 158 | 115 |
| Links gather for 3 ms, not 1.5 | `57eff72` | 48 / 91 / 106 | 62 | 20.3 | 118 | | | |
| Coalescing | `ca07859` | 47 / 88 / 100 | 60 | 20.5 | 123 | 149 / 228 / 252 | 152 | 119 |
| zstd | `8e13a77` | 47 / 87 / 102 | 57 | 18.4 | 118 | 148 / 225 / 256 | 151 | 113 |
| **S2** | kept | 47 / 87 / 100 | 62 | 18.4 | 117 | 146 / 228 / 260 | 141 | 113 |

| Backcountry | Wait | Spread | Mbit/s | Packets | With 20 ms syncs: wait | Spread | Packets |
|---|---|---|---|---|---|---|---|
| Gap of 1.5 to 5 ms | 78 / 694 / 743 | 399 | 1.7 | 16.3 | 179 / 820 / 869 | 446 | 10.9 |
| No gap | 78 / 693 / 739 | 396 | 2.2 | 19.5 | 181 / 819 / 863 | 446 | 11.8 |
| 10 ms | 81 / 696 / 774 | 415 | 1.7 | 13.1 | 179 / 818 / 884 | 443 | 10.5 |
| Links gather for 3 ms | 82 / 693 / 730 | 386 | 1.9 | 16.5 | | | |
| Coalescing | 78 / 691 / 746 | 402 | 1.7 | 16.3 | 180 / 819 / 863 | 445 | 10.8 |
| zstd | 79 / 692 / 746 | 395 | 1.8 | 16.3 | 178 / 816 / 860 | 446 | 10.9 |
| **S2** | 79 / 694 / 751 | 399 | 1.7 | 16.3 | 179 / 820 / 873 | 450 | 10.9 |

## Timing: unchanged
Having a gap saves a sixth of the packets for 2 ms. A longer one saves only 4% more on tidewater, where a batch already fills four
packets. It saves a fifth on backcountry, which has packets to spare. The gap holds only while a batch is at the standby,
so on fast disks 20 ms is the same as 10. On slow disks no timing helps: the log already syncs many batches at once, and
the wait is [three syncs in series](standby-first.md).

## Coalescing: no
Only 0.2% of tidewater's entries are overwritten within their batch, and 0.4% with slow disks. Watchers would miss those values.
Two of the six runs on fast disks also failed the simulator's check that a saved write's own record is on disk.
Old gaps are coalesced already, as [parcels](parcels.md).

## Compression: S2
**Wrong guess:** that the drill's random values would leave nothing to gain. The rest of a batch repeats enough. These are one
second's batches, with two nodes a site; times are the best of 30 passes on a shared machine.

| | Tidewater, 4,304 bytes | To pack | To unpack | Backcountry, 239 bytes |
|---|---|---|---|---|
| zstd, fastest | 89% | 26 µs | 3.1 µs | 103% |
| S2 | 87% | 4.9 µs | 1.6 µs | 100% |

The host packs a batch once, and others pass it on as it came. A batch under 1 KiB, or one that shrinks by less than a sixteenth,
goes as it is. So do proposals and late batches. Each keeper pays one more allocation for a packed batch.

Where it was not tuned, the gain is smaller. A calm `district.yaml` went from 8.1 to 7.6 Mbit/s, with 3% fewer packets.
Tidewater with six nodes a site went from 20.9 to 19.5, with 4% fewer; that run also had the [faster start](write-tail.md).
The net effect on processor time in a real drill was not measured.
