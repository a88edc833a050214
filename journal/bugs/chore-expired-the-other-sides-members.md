# A chore put one side's members under the other's deadline

**Found by** a model-run tester of storage. Both sides made a set with one member in common. The south's deadline then ended the north's members too, with no conflict.

**Cause.** The host tidied the common member between two of the south's batches, and so wrote both heads as one. Joining the runs of a stream did the same.

**Fix.** No row is tidied while a merge may yet change its key. A chore leaves the other heads as they are, and a row that both sides wrote alike waits for the floor. See [the decision](../decisions/whole-collections.md).

**Test.** `TestAChoreDoesNotPutOneSidesMembersUnderTheOthersDeadline`. **Cost.** Such a row keeps both writes in memory until deleted keys are next freed.

**In `cases/`:** `storage/merge-chore-expires-other-sides-members`.
