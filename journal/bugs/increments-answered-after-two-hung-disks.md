# Increments answered after both leaders' disks hung

**Found by** a sweep of new seeds. Seed 411800587 fails `one-order`. It was not tried on real processes.

**What the log shows.**

| Time (s) | Event |
|---|---|
| 20.918 | A client of the standby, a-3, sends INCRBY 619 and INCRBY 354. |
| 20.954 | The disks of a-3 and of the host, a-4, hang for 1.3 s. |
| 21.797 | a-3 is cut off. |
| 22.076 | a-0 opens epoch 6, since the old host's disk failed. a-4 follows it, and a-3 does not. |
| 22.219 | a-0 answers INCRBY 937 with 145987, so it counted from 145050. |
| 22.270 | a-4's disk is back, and it opens epoch 7. |
| 22.438 | a-3 follows epoch 7, and discards 10 records that their host never saved. |
| 22.474 | a-3 answers its two increments as saved, with 145669 and 146023. They also count from 145050. |

The judge reports no lost write. The returned totals fit no one order, so a-3's two writes should have ended uncertain.

**Likely cause, not confirmed.** `Requester.Applied` answers a write of an earlier epoch only if `Opening.TakenOver` has its batch. That guard let this batch pass, though epoch 6 wrote without it. Either epoch 6's opening lists the hung host's unsynced batch and its host did not wait for it, or a-3, which skipped epoch 6, took too wide a set from epoch 7's opening. Print both openings' `TakenOver` to tell which.

**Which commit.** The seed fails before a6e8783, at 9bf9c3f and at 733c4ed, so neither of the first two causes it. It passes before cebce1a and before 9ea1f87. That says little: the run before 9ea1f87 already differs at 5.4 s, in a merge 15 s before the disks hang. Those two commits are not cleared.

**Fixed since.** It was the first of those two; see [an answer counts only if built on](../decisions/an-answer-counts-only-if-built-on.md).
