# Cheaper checkpoints, applying and logs

## The problem
In a calm `tidewater` the 36 keepers took 10.3 cores. Each applies 30,000 writes a second, so one core in all is 0.93 µs a write.
These are 6 s profiles of full-size runs, in cores. Other parts changed between them too.

| | Before | After | Floor |
|---|---|---|---|
| Applying to the store | 2.41 | 1.64 | 0.2 to 0.65: a bare program's memory work with cold caches; all its work |
| Checkpoints | 1.47 | 0.17 | 0.03: a copy and a write of 120 MB every two minutes |
| Finding a keeper's own answers | 0.37 | about 0.2 | |
| Log appends | 0.62 | **0.78** | 0.56 at 100 syncs a second of 155 µs |

The log got dearer. A sync into a hole costs more (see below), and loops that are less starved sync more often. The two were not measured apart.

## Checkpoints
Seconds for 2 million keys, in memory (`go test -bench Deployed ./internal/storage/store`):

| | Write | Load | MB |
|---|---|---|---|
| Decode, columns, zstd | 1.20 | 1.53 | 77 |
| Cells as they are, loaded as they are | 0.10 | 0.85 | 119 |
| **Cells as they are, loaded by the usual join** | 0.10 | 1.05 | 119 |

With the file, writing takes 0.38 and 0.40 processor seconds, and loading 1.6 and 1.8. Both runs shared the machine with a full-size drill. Real keepers opened in 1.6 to 1.8 s in `site-restart`.

- **Loading misses its floor of 0.2 s.** The index has a secret seed. The fingerprint, stamps and deadlines of a copy taken beside writes match no instant, so they cannot be saved. Each state is therefore decoded.
- The faster load would have kept the tables of prefixes and origins for ever, and needed its own rule for a key that comes twice. The join needs neither.
- A copy by pages would be sequential, but cells move between pages during it. Rows do not move.
- S2 is tried on one chunk in 32, and kept while it saves a third.
- A disk with under four times the store still gets the compressed kind. I missed that at first: it would have lowered such a store's limit.
- Logs now grow to 1.5 to 2.25 times the checkpoint, so checkpoints add 0.53 bytes to each byte of log, from 0.8. **The price is the worst restart:** up to 4.8 million writes at 0.6 to 0.9 s a million, from 1.4 million.
- The first version panicked if the store's first page was empty, since a prefetch of a short group touched cell 0. The simulator's storms found it (`TestAnImageOfAStoreWhoseFirstPageIsEmpty`).

## Applying
On a shared machine every table is out of the cache at each wake-up, however small. One load from the 32 KiB table of stamps cost 0.12 cores, and so did the table of writers.
`BenchmarkDeployedFollow` sweeps the caches between syncs. These are ns a write, each step on top of the last, side by side on four busy cores.

| | Runs |
|---|---|
| Start | 1,205, 1,247 |
| **Reuse holes, and fill the rest in groups** | 773, 1,042 |
| **A reader by offset; a guess at each origin's place;** a flat hash table for writers | 908, 1,055 |
| Huge pages | 876, 884 |
| *With a heavier sweep,* the third row again | 974, 1,036, 1,069 |
| **The writer in the cell,** with no table, for 2 to 3 bytes a key | 1,086, 864, 1,083 |
| **Overlap the waits for stamps; one load in each loop of the prefetch** | 907, 908, 975 |
| **Groups of 32,** not 16 | 838, 712, 821 |

The third and sixth rows are within the noise. They stay because full-size profiles showed those costs: the flat table still took 0.13 cores, against the map's 0.22, and is gone.

What failed:

- **Huge pages** by `MADV_COLLAPSE` every 4 s, on some of seven real keepers: applying took 50 to 53 ms a second against 54 to 62, and the collapsing 7 to 18. Most got under a quarter of their heap.
- **Varints with no loop:** 801 to 1,199 against 840 to 1,323.
- Earlier prototypes: decoding a batch once gave 3%, and overwriting with no join or fingerprint −7, −7 and +5%.

What is left is flat: prefetching 0.3 cores, moving cells that have grown 0.2, and no other function over 0.14. The next step would be to make a batch's entry the same bytes as a cell, so that a write is a copy.

## The log
Processor µs for a sync, two runs each; then disk bytes for each byte, which leaves out the inode's block:

| Frame | Zeros ahead | A hole | A hole, `O_DIRECT` |
|---|---|---|---|
| 2 KB | 175, 214; 4.35 | 196, 224; 3.09 | 181, 143; 1.26 |
| 5 KB | 167, 209; 2.95 | 254, 384; 1.86 | 325, 255; 1.10 |
| 20 KB | 235, 190; 2.23 | 306, 249; 1.24 | 176, 218; 1.02 |

Zeros now go ahead only while frames average under 3 KiB, so a lone client's syncs are as before. A standby logs a range for a committed proposal, and committed batches lose their answers.
A bad frame with a proposal now costs the standby that batch, which it knows and fetches again.

At 30,000 writes a second, a feed of 1.8 MB/s, a follower's log takes 2.2 MB/s and the standby's 3.1. Checkpoints add about 1.0 (calculated).
That is 1.8 and **2.3 disk bytes for each byte of feed, against a goal of 2.** The standby's excess is the block that each of its many syncs writes again.
`BenchmarkFullSize` wrote 96 and 98 bytes for each write, from 165.

`bench/peers` on the host, three alternating runs on four cores of an overloaded machine. They show no change beyond their noise, which is large:

| | Before | The old log in the new program | The new log |
|---|---|---|---|
| One client's write, p50 ms | 2.6, 1.8, 1.6 | 3.4, 1.8, 1.8 | 1.6, 2.3, 2.3 |
| Thousand writes/s | 32, 33, 24 | 24, 30, 33 | 28, 26, 26 |
| The same, 32 deep | 163, 167, 177 | 168, 173, 191 | 167, 96, 185 |

The simulator looks for a batch's bytes in a log, both to damage it and to check that it is synced. With the answers gone it found none, so four tests failed and each check fell back to a whole replay. It now knows both forms.

Not taken:

- **`O_DIRECT`** would meet the goal. But the seal and the check after each sync go through the page cache, and would each become a disk read.
- **Four syncs in the time of an answer,** at most 10 ms apart, is built in `a1e9281` and taken out in `caaea6f`. It never delays a lone client. It was not measured at full size, where the p99 of a write was already 40 ms over its goal.
- **Showing before syncing** cut syncs from 174 to 8 a second in a prototype, but a key could go back after a power cut.
- **A lazy sync of 100 ms** saved 17% on a keeper with no apps. At 100 writes a second of its own, it still synced 63 times a second.

## The simulator's prices
It charges 2 ns for each byte of a checkpoint. These profiles also give 1.8 µs for a join and 250 µs for a sync, but it still charges 2.2 and 155.
With the new two, `TestLoadThatAllNodesShareChangesNoMemberHostOrRole` fails on seeds 1 to 6, and with the old on seeds 3 to 6: hubs drop a leaf that is only starved. That fault is open, and the prices should follow its fix.
