# A keeper's start

**Problem.** When the 46 nodes of a site started together on one 8-core machine, its keepers took 6 to 10 s to open their data. Writes there waited 4.5 to 11 s.

**Method.** `replica.Open` on a 75 MB checkpoint of 2 million `tidewater` keys, and the longest log that the limit allows, in batches of 60 writes.
`GOMAXPROCS=2`, with the node's collector settings, on a busy 32-core EPYC. Six runs of each, in turn; processor seconds.

| | Log | Median | Range |
|---|---|---|---|
| Before | 227 MB, 3.0 million writes | 4.20 | 3.96 to 4.54 |
| One buffer for all frames; each batch parsed once; a bucket's cells fetched together as the index grows | The same | 3.33 | 3.18 to 3.55 |
| **Also a checkpoint at 1 to 1.5 times the last one's size, not 2 to 3** | 113 MB, 1.35 million | 2.29 | 2.22 to 2.50 |

The shorter log has a price. A checkpoint's export takes about 1 s of processor time, and at 30,000 writes/s one comes every 41 s, not 82.
That is 1.2% of a core and 0.9 MB/s more on each keeper, and twice that on the standby, which logs each batch twice. These are reckoned, not measured in a drill.
The 5 s limit on writes is a promise, so the start won.

**What is left is flat.** Before the log was shortened: waits for memory 17%, inserts 17%, parsing batches 11%, moving cells 11%, decoding chunks 10%.

**Not built.** Replaying the newest writes first would skip the encoding of overwritten ones, under a fifth by the profile, and needs the logs in memory.
Decoding beside joining saves no processor time, and protocol packages start no goroutine.

## Parcels
A parcel of 308,000 keys, into a store of 2 million in which many of them conflict, takes 0.06 s to check and 0.4 s to import. Making one of that size takes 0.23 s.
No part is worth a change: an import is 28% decoding, 21% encoding cells and 19% moving them. So a merge of 11 to 18 s on a starved machine is mostly not this work.
