# One stalling gateway stopped every read for 2.5 s

**Found by** `TestReadsGoOnThroughStallsInAMerge`, on 4 seeds of 60.

**Cause.** A node passes its children's silences up the tree, and counts a child for 1.3 s after its last word. When the two exchanged places, the new child told its parent that parent's own silence.
Each stall moved the tree again, so a silence that had ended was kept up for 4 s, and the host's proofs counted for nothing.

**Fix.** A node leaves its parent's silence out.

**What failed on the way.** Forgetting the parent's request for proofs altogether slowed a crash of the host by 0.3 s, since that request can come ahead of the new tree.

**Test.** `TestNodesThatExchangePlacesKeepNoSilenceUp`. The script passes on 80 seeds of 80. **Cost.** None.
