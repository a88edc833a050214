# A written-off site erased the other sites' new increments

**Found by** a model-run tester of storage (`storage/written-off-site-erases-new-increments`).

**How it showed.** A site is cut off, adds to a counter, and is written off. The others let the counter expire, free it, and count 5,000 anew. When the site returned, the old count was back, and the 5,000 were in neither value nor history.

**Cause.** A new count has a blank base, which takes in the counts on lesser bases, so that two islands' increments add up. It took in the base that had been deleted. One log's old tally then passed for a later stage of its new one. There were five ways to that, of which the tester met the first.

| Way | Fix |
|---|---|
| The table of freed keys had the stamp of an ended value's own base | It has the next stamp |
| It had nothing for a marker whose losers had aged out | It goes by the winner alone |
| A marker that was not yet freed gave a blank base that reached back to the floor's time | Every blank base reaches back to its marker, and no further |
| A base with an era, from counting on after an expiry, was taken in whatever its stamp | Under a strict floor, from feature level 2, the stamp counts too |
| In the merge, the host built the other sites' new increments on the returning site's old value. They went to the history with it | A host leaves such a state out of what it builds on. A node that hears of its own write-off is not ready to host until the merge has ended |

The tester suggested the floor's time for the table. That would have sent the site's later `SET` of an expired key to the history, though an expiry beats no write.

**Tests.** `TestAWrittenOffSitesOldCountsLeaveNewOnesAlone`, by link and by file, and `TestIncrementsOfFreedKeysCountWhileAWrittenOffSiteMerges`. Both failed before.

**Cost.** A counter that starts on a key which was once deleted takes 2 more bytes. A returning site's count that began after an expiry is a conflict if the others have counted anew too, where it was added before. The returning site takes the host's duty 2 s after it hears of the write-off at the soonest. A count that release 0.4.0 began keeps its old base.
