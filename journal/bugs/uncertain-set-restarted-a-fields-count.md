# An uncertain `SET` that lost still restarted a field's count

**Found by** a model-run tester of the order of writes. Release 0.4.0 did not have it.

**How it showed.** A field was 40. `SET` of its key ended uncertain, and `HINCRBY` by 2 gave 42. After the merge the field was 2.

**Cause.** Pinned increments count from nothing once their old row is deleted, which is right after a `DEL`. A `SET` names the same rows as deleted, though it loses whole.

**Fix.** A pinned head notes that it has beaten a string, and its rows then keep their counts. The note outlasts the head's later writes.

**Tests.** `TestAMembersCountOutlastsAnUncertainSetOfItsKey` got 2. `TestNoWriteUndoesItsSessionsNextInAMerge` no longer excuses these pairs.

**Cost.** 10 bytes in a pin that has the note.
