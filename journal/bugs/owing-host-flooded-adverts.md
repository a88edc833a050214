# A host that owed a backlog changed its view in every pass

**Found by** a trace of [a crowded link](others-queue-moved-the-host.md). Views that [changed every 2 ms](../decisions/real-machines.md) on real machines look the same, but were not traced.

**How it showed.** A node elected itself and another in turn, hundreds of times, and flooded an advert each time.

**Cause.** A node gives way once it has owed records for two of its tree's longest round trips. Giving way roots the tree elsewhere. If that tree is longer, the node was within its time again, and was elected again.

**Fix.** A node that has said that it owes goes on saying so until it has the records (`Node.owes`).

**Test.** `TestAHostThatOwesABacklogGivesWayOnce`: 140 to 212 adverts without the fix.

**Cost.** None.
