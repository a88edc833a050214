# A pending entry was shown as deleted in a merge

**Found by** a model-run tester of collections and streams. `XREADGROUP` with the ID 0 gave an entry with no fields, so its consumer dropped it.

**Cause.** The row of a delivery can come before that of its entry, and a missing entry was taken for a removed one.

**Fix.** That read needs the whole stream. If a split holds the entry back, it is left out. See [the decision](../decisions/whole-collections.md).

**Test.** `TestAPendingEntryThatASplitHoldsBackIsNotCalledDeleted` and `TestEveryCommandOnASmallCollectionRunsInAMergeAsAfterIt`. **Cost.** As for the other commands on a large stream.

**In `cases/`:** `types/pending-entry-shown-as-deleted-in-a-merge`.
