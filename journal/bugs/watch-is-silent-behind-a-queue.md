# A watch was nearly 4 s behind before it ended

**Found by** a model-run tester. Release 0.4.0 has it too.

**How it shows.** A busy link narrows to 0.1 Mbit/s, with no split. A far keeper's watch gives neither a saved change nor `STALE` for 2.6 to 3.8 s.

**Cause.** Polls are served until the node's proof is 1.8 s old. They may then be held for 2 s more, so that a watch outlasts an election or a split.

**The first try.** A keeper refused a poll at once if its copy was 2 s old, though proofs had come all along. That would have spared elections. The case still failed in 3 of 3 runs, at 2.9 to 3.0 s. A trace showed why: the proofs wait in the same queue, and the newest was 3.5 s old. So it was taken out.

**Fix.** A node refuses a poll at once if it has followed one open epoch for 2 s, and its proofs or its feed are still too old for a read (`Node.trails`). An election or a split has closed the epoch by then, so a watch outlasts those as before.

**Not chosen.** Counting the 2 s from the last proof would end every watch at every split.

**Cost.** Where a link is so long that a split takes over 1.8 s to notice, the far side's watches end with `STALE`.

**Test.** `watches/watch-is-silent-for-4s-behind-a-queue`, which was an open case.
