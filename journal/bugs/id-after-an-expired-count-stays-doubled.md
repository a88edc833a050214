# An ID that ran after an expired count stays doubled

**Found by** a model-run tester of merges, once in a fuzz of 2,000 keys on real processes. Seven scripted tries there did not repeat it.

**How it showed.** A string was missing before a split. One island ran an `ATOLL.ONCE` increment of 1. The other counted 4, let that expire, and then ran the same ID. After a further 16 the total was 18 for good, with no conflict.

**Cause.** Random short histories gave 18 in 541 of 6,643. The shortest needs one more thing: the island of the expired count has raised its floor once more than the other, in a mesh that has had at least three. So the counts begin on different blank bases. Why the correction then misses the run was not traced, nor whether the tester's key had such floors.

**Fix.** None was tried.

**Test.** `TestOpenAnIDCountsTwiceAfterAnExpiredCountUnderALaterFloor`. With equal floors the ID counts once.

**Fixed** by [lives](../decisions/lives.md): a note names its tally. The test is now `TestAnIDCountsOnceAfterAnExpiredCountUnderALaterFloor`.
