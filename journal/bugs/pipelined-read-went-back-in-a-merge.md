# In a merge, a pipeline's plain reads went back

**Found by** a model-run fixer, who read how [reads ride to the host](pipeline-that-read-its-writes-was-refused.md) before letting more of them do so. A model-run tester of clients found it at the same time. That fix caused it, and no release has it.

**How it showed.** Twelve rounds of `XADD` and `XLEN` in a merge gave the lengths 2, 3, 54 … 62, and then 13.

**Cause.** A read that rides is answered from the host's rows, which are those of both sides. So plain reads had got the [open faults of scripts](read-went-back-after-a-script-in-a-merge.md).

**Fix.** While its node is merging, no read of members rides. Nor does one of a collection that a script has shown ahead of the node's copy. One that is on its way as a merge begins gets `STALE`. A string still rides, since the host logs its whole state.

**Test.** `TestNoReadOfMembersIsAnsweredByTheHostInAMerge`, and the case `record/pipelined-read-goes-back-in-a-merge`.

**Cost.** In a merge, each such read takes a round trip again, as in 0.4.0, so a long pipeline of them can run out of time.
