# A watch is nearly 4 s behind before it ends (open)

**Found by** a model-run tester. Release 0.4.0 has it too.

**How it shows.** A busy link narrows to 0.1 Mbit/s, with no split. A far keeper's watch gives neither a saved change nor `STALE` for 2.6 to 3.8 s.

**Cause.** Polls are served until the node's proof is 1.8 s old. They may then be held for 2 s more, so that a watch outlasts an election or a split.

**What was built.** A keeper refused a poll at once if its copy was 2 s old, though proofs had come all along. That would have spared elections. The case still failed in 3 of 3 runs, at 2.9 to 3.0 s. A trace showed why: the proofs wait in the same queue, and the newest was 3.5 s old. So it was taken out.

**Left to try.** A keeper that is not the gateway sees the same in the first seconds of a split, through which a watch must go on. The gateway would have to tell its site that the link is alive and late.

**Test.** The open case `watches/watch-is-silent-for-4s-behind-a-queue`.
