# Guards for a log's end, and a second parity

**Problem.** Three losses, all found by reading. An append rewrites the sector that ends the saved frames, and a site's power cut hits the host and the standby together. A zeroed last sector looked like a log that ended earlier, since the seal lies in the same sector. And two bad spots at one place modulo 64 KiB hid each other in the parity.

## The log

| Option | Verdict |
|---|---|
| Pad each frame to 4 KiB | On paper: a log of 200-byte frames grows 20 times, and so does the number of checkpoints. A zeroed last frame still passes. |
| Sync the seal | On paper: a second sync for each of a write's three disks, and the seal goes with the sector that it vouches for. |
| A copy of the last sector in another file | On paper: a second sync too. |
| **Two places near the file's start, used in turn, within the same sync** | Chosen. |

A guard holds the parity of the sectors that its frame touches, not a copy of the last one. That is the same size, and also mends any one sector of a long last frame. Its checksum is a XOR of one hash for each sector, so each candidate is tried without reading the others again.

1,500 appends to a log of each format in turn, on ext4, on a busy shared machine:

| Frame | Format 6, p50 | Format 7, p50 |
|---|---|---|
| 200 bytes | 607 µs | 661 µs |
| 1,000 bytes | 517 µs | 558 µs |
| 30,000 bytes | 1,281 µs | 1,335 µs |

Separate runs of `BenchmarkAppend` showed only the machine's noise: 0.4 to 2.5 ms before, and 2.0 to 2.7 after. Each sync writes one or two more pages.

## The parity

A second XOR with another period would leave 1 pair in 256 instead of 1 in 16. RAID 6's second sum leaves none, and in GF(2^64) it costs one shift for each word. It is a last frame inside the first parity's cover, so a file's size still says where its frames end.

## Wrong guesses

- I hoped to keep format 6, so that 0.4.0 could read the files. It takes the guards for damage, and a longer ledger for a lost one. So format 7 waits for feature level 2, after which no node can go back.
- A guard of one sector was a plain copy. Tests that look for a batch in the file then damaged the copy, and not the frame. It is now stored inverted.
- The measure of a disk's room had never counted parities, and its margin hid that. With two more in each checkpoint, a simulated disk of 12 MiB filled. The margin now includes them.
