# A group was given a deleted entry in a merge

**Found by** a model-run tester of the fix for missing rows. The same connection had removed it in the split.

**Cause.** `XREADGROUP` goes on in a large stream, and asked only for the rows of its group.

**Fix.** It also asks whether each entry has been removed. It first stopped after four that have, which was [a bug](trimmed-queue-delivered-nothing-in-a-merge.md).

**Test.** `TestAGroupIsNotGivenAnEntryWhoseRemovalIsOnItsWay`. **Cost.** A round trip, until the list of keys has come.

**In `cases/`:** `record/group-delivers-a-deleted-entry-in-a-merge`.
