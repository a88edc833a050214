# History on disk

## The problem
An entry cost 347 bytes of heap, and every checkpoint rewrote it. A storm of 200,000 losers took 69 MB for good. A keeper's keys
take about 260 MiB resident and its limit is 400, so two storms would have reached it.

The hard part was not the file. `Apply` runs on the loop, cannot fail, and must know at once whether an entry is new: the same
entry arrives in a batch and in a parcel, and the fingerprint is a sum.

## Options
Only the last was built. The figures for the others are arithmetic.

| Option | Memory | Why not |
|---|---|---|
| Values on disk, every name (key, loser's dot) in memory | 16 bytes an entry or more: 160 MB at 10 million | Still grows without end |
| Sorted runs by key, with filters, as in an LSM tree | 1 to 2 bytes an entry | A filter's hit makes `Apply` read the disk. Runs must be merged, so entries are rewritten. Export wants them by dot, a second order |
| Count an entry by the record that archived it; one file in that order; a chain for each key | 0.43 bytes an entry, and 8 for a key with history (measured) | Chosen |

With the archiving dot in the name, "is it on disk?" is "does the sealed frontier have that dot?". The price: two islands that
archive one loser make two entries. Reads fold them, as they already group by base. `Stats.History` counts both.

Measured on ten storms of 200,000 losers, 24-byte keys, 40-byte values: 46 bytes of disk an entry, 131 bytes of heap until it is
sealed, 0.31 s to seal a storm, 16 µs an entry to read a key's conflicts from memory-speed storage.

## Damage
A lost block breaks chains, and mending them means reading all the history into a new file. I chose the rule that checkpoints have:
any fault, and neither the file nor its checkpoint is used. A start checks only the newest blocks, so old rot shows at a read. That
read fails, the ledger notes it, and the next start checks everything. `Held` cannot shrink under a running core, hence the restart.

A checkpoint beside live writes shows records that only a later log claims. If that log is lost, a parcel from this node would carry
records that it does not name. Such a node now builds parcels only for peers that have those records. If no peer has them, it builds
none: it is stuck, and not wrong.

## Dismissing, later
A dismissal can be one more kind of entry: (key, loser's base), under the dismissing record's dot. It seals, travels and chains like
any other, and Inspect drops what it names. Getting the room back needs a copy to a new `history-N`, which checkpoints can already
name, and a rule for the fingerprint so that nodes agree before and after.

## Bytes in a parcel
Same store, 421,121 changed keys with the full-size scenario's mix. 26.6 bytes a key are random values.

| Layout | Bytes a key |
|---|---|
| Entry after entry, zstd | 53.4 |
| Columns, each number against the nearer of two earlier ones (kept) | 41.8 |
| The same, each chunk sorted by key | 41.8 |
| The same, each chunk sorted by stamp | 41.6 |
| The same, chunks four times as large | 40.3 |

I expected sorting by stamp to gain a byte or two. It gained 0.1. Larger chunks would hold a thin link longer, so they stay. The whole
store went from 48.8 to 38.6 bytes a key, and its export from 1.3 s to 0.95 s (the machine's load differed between the runs).

## The host's write
Read the state, apply, encode and join took 2.2 µs and 6 allocations. The profile showed a third in cache misses and a third in
growing slices. One allocation for a state's parts and reused builder buffers gave 1.6 µs and 3. Prefetching a batch's keys gives 1.3 µs.

## Checkpoint pace
At 107 bytes of disk a write, about 40% is checkpoints. Letting logs grow to twice the checkpoint would save a fifth, and double the logs
that a restart replays. 36 keepers write 116 MB/s and hold 9.4 GB as it is, so I left it. It was doubled for a while, and put back for the sake of [start time](start-time.md).

## Disk writes that were mostly counting
The demo drill reported 621 MiB written by one keeper for 30,000 writes. The log's room ahead was zeroed in one write, Linux cached it
as large folios, and each 300-byte append counted 160 to 260 KB in `write_bytes`. Zeroing by pages counts 4.4 KB, and the drill's figure
fell to 68 MiB. The device's own counters were too noisy, on a shared machine, to say whether real writes fell too.
