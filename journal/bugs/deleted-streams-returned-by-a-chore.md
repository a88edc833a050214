# Deleted streams came back, empty

**Found by** a model-run tester of storage. The south deleted streams in a second split, while the north was still joining their runs from the first.

**Cause.** The chore wrote the head as an app's command does, and a write that a `DEL` has not seen keeps a stream in being.

**Fix.** A chore's head names the write that it stands on. If a `DEL` has seen that one, the chore keeps nothing in being. See [the decision](../decisions/whole-collections.md).

**Test.** `TestAChoreDoesNotBringADeletedStreamBack`. **Cost.** One more field in such a head, from feature level 2.

**In `cases/`:** `storage/deleted-streams-return-by-a-chore`.
