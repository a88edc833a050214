# A second break hid the end of the first

A camp's satellite link broke for 1.9 s, and timed out just before its first packet came through again. Before the new link was up, the camp lost the node with the dish.
A write had been due for a moment by then. The camp took both breaks for one real split, exempted that write at the merge, and served the old value 16 s after it.

`TestAWriteThatNoProofHadNamedIsDueAfterASplitNearby` failed so on 11 of 20 seeds. It had passed only when the link outlived the break.

My first fix asked whether the lost node was searching. It changed nothing: that search had ended, and the camp had no sign at all that the path was back.

Now a node that misses its host, has had no proof for 2.5 s, and loses another core member before that split is real, exempts nothing at the merge (`losesUnknown`).
The member must be of its own site, or leave over 0.5 s after the host, since a far side leaves a view in pieces. The script now passes on all 20 seeds.

**Cost.** After two such breaks, reads of the keys that the merge changes are refused until it has brought them.

**A member of a third site** that was the way back, and left within 0.5 s of the host, was not counted at first. It now is, if a link that the view has lost still worked 2 s after the last proof. The pieces of one break have no such link.

`TestARelayThatOutlastedTheFirstBreakLeavesNoExcuse` gives a node those views, and failed before. The simulator did not get there in 36 runs of 12 timings: the host and the relay left the view together in those that I traced.
