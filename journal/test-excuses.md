# Every excuse in a test is checked by planting a bug behind it

**Problem.** About half of the simulator's rare failures were the test's fault. Each correction is a place to hide a real one, and its author is
the worst judge. So another model reviewed each, and three late ones did not survive.

| Correction | What the reviewer did | Outcome |
|---|---|---|
| A write that a later epoch took over may be on any two disks (`5878e8d`) | Planted "the tail skips the new standby": 3 of 400 seeds caught it | Replaced by a check of one epoch's host and standby, at every answer: 75 of 400 |
| Islands are undefined while a link lives over two opposite one-way paths (`3cd1d0d`) | Planted a read 10 s stale and a 23 s wait: both missed | Taken back. The old test fails falsely in about one seed of 100,000, which is the cheaper error |
| A taken-over write need not still be on two disks (`c5e925e`) | By reading: a later pair could sync it and discard it | Taken back. Seed 404296 failed falsely without it, after a checkpoint |

The second and third now have stricter forms; see [disk-check.md](disk-check.md).

**The outside audit found what the simulator had not:** after a heal, a cache took a fresh answer from a keeper that still followed the other
island's epoch. A cache now judges each answer's claim for itself (`7f37874`).
