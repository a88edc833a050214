# How the log reaches the disk

## The problem
A write waits for three syncs in a row: the standby's, the host's and its own node's. In the drills, 60 nodes share one ext4 disk. So the cost of one small append and sync matters, alone and in a crowd.

## Options
A scratch program appended 1,000 bytes and synced, flat out, for 0.7 s a case, with one file per writer. The machine was a shared 32-core EPYC VM, Linux 7.3, ext4 on a write-back virtual disk. It shows no jbd2 journal, so a journalled ext4 may differ. Two runs, both given; the second had more going on beside it.

| Method | 1 writer, p50 µs | 60 writers, p50 ms | 60 writers, p99 ms | 60 writers, syncs/s |
|---|---|---|---|---|
| Append, fdatasync | 125, 184 | 2.11, 2.46 | 4.16, 5.67 | 26,544, 22,612 |
| fallocate, fdatasync | 98, 125 | 1.78, 1.92 | 3.79, 4.33 | 31,657, 29,551 |
| Written before (as a recycled file is), fdatasync | 85, 124 | 1.39, 1.63 | 2.50, 3.07 | 40,158, 35,541 |
| The same, O_DSYNC | 87, 107 | 1.45, 1.60 | 2.72, 3.12 | 38,975, 35,974 |
| The same, O_DIRECT and fdatasync | 77, 107 | 1.30, 1.44 | 2.43, 3.43 | 43,020, 38,122 |
| The same, O_DIRECT and O_DSYNC | 74, 93 | 1.26, 1.21 | 2.28, 2.31 | 44,040, 45,608 |
| **Zeros 256 KiB ahead as it goes, fdatasync** | 86, 94 | 1.40, 1.34 | 2.63, 2.64 | 39,635, 41,555 |
| Pebble 2.1.7, defaults, `Set` with `Sync` (one run of 3 s) | 165 | 2.30 | 4.66 | 25,342 |

The O_DIRECT and "written before" rows leave out the cost of preparing the file. The chosen row includes it.

## The choice
Zeros ahead, through the page cache. Most of the gain comes from syncing into blocks that already exist: 1.5 to 1.8 times the syncs of a plain append with 60 writers.

O_DIRECT with O_DSYNC was the fastest, by 10 to 11% with 60 writers and 1 to 12 µs with one. I did not take it. It needs whole files prepared or recycled to reach that figure, aligned buffers, and a second path for file systems that refuse it. The 36 µs that it might save a write is small beside any network hop. Recycling would also lose the simple rule that a log cut short is shorter than its frames say.

Zeros double the bytes written, so they are written only while frames are 32 KiB or less. For larger frames the room ahead is a hole. [Speed beside Valkey](peers.md) has the figures for that threshold.

The finished log, with checksums and seal, gave a p50 of 80 to 131 µs alone and 1.4 to 1.9 ms with 60, over seven runs. On tmpfs it gave 1 and 2 µs.

A wrong guess: the first of those runs was slower than the scratch program, and I blamed writing the zeros in one call, which makes large page-cache folios. Four alternating runs against 4 KiB calls gave p50s of 80, 123, 113 and 97 µs against 87, 117, 131 and 107. It was the machine's noise.

## Why not Pebble
It was no faster than a plain append, and its p99 with one writer was 4.0 ms against about 0.3 ms. The test program came to 27 MB. The larger reasons are about fit:

- The store is in memory and reads never touch the disk, so sorted tables and compaction would be work with no reader.
- A record is a key's whole state and applying is a join. So a log plus a fuzzy snapshot is exact, and the snapshot is the parcel format that merges need anyway.
- Pebble runs its own goroutines. The simulator must replay storage from a seed.
- A node must live through a full disk or a failed sync, and say exactly which records damage cost it.

Pebble is worth another look if the store or its history outgrows memory.

## Telling a torn end from damage
- One frame per sync. With a frame per batch, a crash could keep the second batch of a sync and lose the first, which looks like damage.
- That leaves the last frame in doubt. So an empty frame, the seal, is written after each sync, with no sync of its own. The next frame must overwrite it: if it stayed, a crash could lose the seal and keep the frame after it, a false alarm.
- Each frame names the file's synced size, and the file grows well before it must. So a cut shows.
- A log gets its name only after its header is durable, so a bad header is always damage.

## A last frame with no seal
Wide damage there passed for a tear. In the simulator, after a power cut of all nodes and two flipped bits, that showed only when the keeper
returned among caches: the island served the overwritten value for as long as it had no other keeper. With the standby or any keeper that had the write, every read was right.

| Option | |
|---|---|
| Sync the seal | Exact, but a second sync on each of a write's three disks |
| Report every bad last frame | A power cut under load can tear the log of every keeper, and then none may lead |
| **Report it unless a tear can explain it** | Chosen. A tear leaves old bytes, and the old bytes are zeros or a seal |

That keeper now refuses reads until another returns. Of 2,000 frames with 2 to 512 bytes of non-zero garbage all are reported, and of 12,800 torn ones none.

- The unit is 64 bytes, not a sector. Linux may write a page back while it is being filled, and a false alarm costs more than a miss. `memfs` tears the same way.
- A counter's entry ends in a zero, so "the last byte is zero" would excuse every frame that ends with one. The CRC says whether up to 3 last bytes can be the cause.
- Damage that writes zeros stays hidden: the disk then holds exactly what a crash could have left, so no reader can tell.

A review of the one-bit mend found two faults. It looked for a blank sector after it had flipped the bit, so a tear whose CRC pointed into the lost sector itself
(1 in a million) was replayed, with zeros in a value. And a bad frame before a torn one passed as part of the tear, though the torn frame's head proves that it was synced.

## What the tests missed at first
All the crash tests passed on their first run, which proved little. I planted 12 bugs, one at a time: no log sync, no draft sync, no folder sync, no folder sync at start, no file sync at start, tail not carried into the new log, waiting parcels swept, Requires ignored on replay, late batches left out of a parcel, a checkpoint claiming Accepted, part of a damaged file kept, and a used log's number reused.

Ten were caught. Both missing syncs at start passed, because the tests killed a process only between jobs, never between a write and its sync. `memfs.Kill` now does that at every operation, and all 12 are caught.
