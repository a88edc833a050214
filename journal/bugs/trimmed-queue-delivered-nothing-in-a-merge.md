# A queue that the far site had trimmed delivered nothing in a merge

**Found by** a model-run tester of merging. [The fix for a deleted entry](group-got-a-deleted-entry-in-a-merge.md) caused it. For a whole merge, `XREADGROUP` gave nil just after a saved `XADD`.

**Cause.** A read stopped after four entries that the other side had removed, and replied as if there were no more.

**Fix.** It goes on past them. Once it has met one, it asks about the next ones in growing batches, of up to 64 more in a round trip. The host remembers the answers, so a retry gets further. If 4,096 are in the way, the read gets `TRYAGAIN` until the merge has brought the removals. The group's mark does not move past removed entries, since it also stands for what the group has delivered.

**Test.** `TestAGroupGetsNewEntriesPastATrimThatIsOnItsWay`.

**Cost.** Until the merge ends, each read looks at the removed entries again. This was not measured.

**In `cases/`:** `record/trimmed-queue-delivers-nothing-in-a-merge`.
