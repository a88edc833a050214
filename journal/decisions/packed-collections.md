# Small collections are packed

**Problem.** A hash of three short fields took 982 bytes of the store, against Valkey's 93. Two thirds of that were its decoded head, its index and its count by lives, which all follow from the states.

| Option | Verdict |
|---|---|
| Put the rows in their head's cell | Not built. It is the only way to the goal of 1.5 times Valkey: about 110 bytes, by estimate. But exports, snapshots, markers and the change log all go by rows' numbers. |
| Keep only a chain through the rows, and work the rest out when it is needed | Chosen. It takes 4 bytes a row. |
| Unpack after the join, so that a string's write need not look | Built first. A row that was ahead of its head then left the index, and a snapshot needed the members from before. Unpacking before the join has neither case. |

Since then, [a single write leaves one packed](cliffs-of-speed.md). The last 1,024 small collections that were written stay unpacked, and one more for each 256 rows. So a small store is as it was.

## Figures

200,000 keys on two real nodes:

| | Bytes of the store, before | Now | The host's resident MiB, before | Now |
|---|---|---|---|---|
| Hash | 982 | 321 | 647 | 151 |
| Set | 962 | 300 | 612 | 146 |
| Sorted set | 1,121 | 320 | 678 | 149 |

`BenchmarkColdCollections` picks evenly among as many, which is the worst case. These are two alternate runs in µs, on a machine whose load was over 100:

| | Never packed | Packed |
|---|---|---|
| One field | 5.4, 6.1 | 3.7, 4.8 |
| A whole hash | 7.3, 8.4 | 9.0, 10.0 |
| A whole set | 3.0, 3.4 | 6.4, 8.2 |
| A whole sorted set | 3.4, 3.4 | 7.5, 9.1 |
| A write of a field, with the host's work | 31, 37 | 27, 33 |

So a whole read of a cold collection takes up to 2.7 times as long. Writes probably gain from the smaller heap. While any collection is packed, each join has one more lookup, which was not timed apart.

The tests of `order` and the simulator's tests of collections and freeing also passed once with every small collection packed after each join.

## What stands in the way

A packed hash is four cells of about 50 bytes, and 20 more for each in the table, the rows and the chain. A row repeats its collection's key, and has a dot, a stamp, a writer and a life. A stream's entry still takes 232 bytes, since its name of 33 is in its row and in two trees.
