# An edit of a fused hash outlasted its DEL, as half of a record

**Found by** a model-run tester, in random runs on real processes. Release 0.5.0 has it too.

**How it showed.** Two sites share a hash, and a third begins it later by itself. The third joins one of the two, which then edits a field. The other deletes the hash. After the heal that field was there without the rest of its record, and with no conflict.

**Cause.** An edit went into the newest of the [lives](../decisions/lives-of-collections.md) that it fused. The `DEL` had not seen that one.

**Fix.** An edit stays in the life of the field's value. Only a new field goes into the newest. The model has the same change.

**Test.** `TestAnEditOfAFieldGoesWithTheHashThatTheFieldWasIn`, and the case `merges/edit-of-a-deleted-hash-leaves-half-a-record`.

**Cost.** None for a hash with one life.
