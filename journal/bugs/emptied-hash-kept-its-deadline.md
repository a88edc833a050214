# A hash that was emptied in a merge kept its deadline

**Found by** a model-run tester of storage. After `HDEL` of the last field the key still existed. The next `HSET` got the old deadline, and vanished with no conflict.

**Cause.** A host that lacked any of the rows left the question to a later chore.

**Fix.** A removal waits until the host has one member that is surely left, or else all the rows. Any other write first ends a collection that both sides have emptied between them. See [the decision](../decisions/whole-collections.md).

**Test.** `TestAHashThatIsEmptiedInAMergeLosesItsDeadline`. **Cost.** In a merge, the first removal from a collection that the other side has changed takes two more round trips and a batch.

**In `cases/`:** `storage/emptied-hash-keeps-its-deadline-in-a-merge`.
