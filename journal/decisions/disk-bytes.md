# A keeper's bytes to disk

**Problem.** `tidewater` wrote 40 GiB to disks, and 0.5.0 had written 26. The goals were under 26, and for each write on a keeper 75 bytes at the peak and 200 at a light load. **All are missed.** A run now writes 34 GiB, and only a spare keeper's log comes near the 75.

## The cause

It is [filler](filler-ahead-of-a-log.md), which writes every block of a log twice. 0.5.0 put frames of over 3 KiB into a hole, and so could take a damaged frame for a torn one. Its 11 GiB are most of the rise. I did not run 0.5.0 again to find the rest.

| Part of a run | GiB | How it is known |
|---|---|---|
| The logs: 58 bytes a write on 36 keepers | 11 | A sum |
| Their filler | 11 | The same |
| Guards and part-filled pages: 12 KiB for each sync | 8 to 11 | A sum, for 100 to 140 syncs a second on each |
| Checkpoints and parcels | 7 to 10 | The rest |

## Options

A scratch program wrote frames and guards as a log does, with four writers. *Counted* is Linux's `write_bytes`, which the drill reports. It leaves out the file system's own blocks, so the choice went by the *device's* count. That is from a loop device with a journalled ext4. The time is from the machine's own disk, which has no journal. One run.

| Frame, kB | Filler: counted; device, kB; ms | A hole | A hole and a synced seal |
|---|---|---|---|
| 3 | 20; 20; 0.40 | 15; 23; 0.74 | 19; 29; 1.07 |
| 10 | 34; 35; 0.53 | 22; 33; 0.77 | 26; 37; 1.26 |
| 25 | 63; 66; 0.71 | 38; 49; 0.95 | 42; 54; 1.37 |
| 50 | 113; 118; 0.89 | 63; 75; 1.08 | 67; 80; 1.25 |

| Option | Verdict |
|---|---|
| **Large frames go into a hole, and their seal is synced** | Chosen. It is as exact as filler, and assumes nothing more of the file system |
| Holes from 3 KiB, and `SEEK_HOLE` tells a tear | On paper. The count would be near 0.5.0's. But a hot keeper's frames have about 15 kB, so its device would gain little, and with a journal its syncs took three times as long |
| Use old logs again, with a tag in each piece | On paper. It writes a log once, with no second sync. But it changes names, birth times and the room on small disks, and a run has only one or two old logs to use |
| A guard of one page | On paper: about 6% fewer bytes, for a new layout of frames |
| Fewer checkpoints | On paper: 8% fewer, for 2.5 s more in a restart |
| Compress the frames | zlib left 85% |

A spare keeper's frames go bare from 20 KiB, since only its own apps wait for it. Any log's do from 128 KiB, where that is also quicker.

The guard before a bare frame says that it will be bare. That frame's seal overwrites that guard. So while the guard is whole, nothing after it was confirmed. Leaving out the second sync, or the reader's rule, each fails a test.

## Gains

| At 30,000 writes a second, on four cores | Before | After |
|---|---|---|
| A spare, bytes a write, with no checkpoint | 129, 129, 131, 131 | 75, 75, 76, 76 |
| Its log's share of its processor time | 11.0% | 11.2% |
| A hot keeper, bytes a write | 157, 156 | 158, 159 |

| `BenchmarkAppend`, p50 µs, in turn | Before | After |
|---|---|---|
| 200 bytes | 246, 217, 256 | 289, 240, 220 |
| 30 kB | 313, 270, 350 | 376, 288, 241 |
| 140 kB | 894, 922, 935 | 1,016, 838, 745 |
| 300 kB | 1,900, 1,944, 2,012 | 1,167, 1,063, 924 |
| 1 MiB | 5,865, 5,822, 5,174 | 2,771, 2,403, 2,233 |

At full size, one run each, `tidewater` wrote 39.1 GiB without this and 34.0 with it. A spare then took about 85 bytes a write, and a hot keeper 175.

## The small state

That run also showed that **the caches wrote 2.8 GiB,** which the table above counts among the rest. A busy cache saves its `meta` and the spare every 2 s, and at 400 nodes most of each is its peers.

A save now writes only the sectors that have changed. It writes all after a failed save, and one time in 32, so that no sector can rot unseen in both files.

| A cache among 200 nodes, kB a second, side by side | Without | With |
|---|---|---|
| Only the sectors that change | 12.5; 12.3 | 12.4; 11.0 |
| That, with the peers first in the file | 12.2 | 8.3 |

The first form gained nearly nothing, since a list ahead of the peers grew every second and moved them. This has not been measured at full size.

## What stands in the way

- **A sync writes 8 to 12 KiB, however little it saves.** At 4,000 writes a second a spare takes 225 bytes a write, and a hot keeper 480. To take 200 at 2,500, a keeper could sync only 17 times a second, and its apps' writes would wait 30 ms longer.
- **Hot keepers, the host and the standby keep their filler,** since every write waits for them.

**Wrong guess:** that bare room would save processor time. The second sync and the new blocks cost what the filler had.
