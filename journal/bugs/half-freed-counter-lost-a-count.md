# A split while keys were freed lost a count

**Found by** a model-run tester of storage.

**How it showed.** Both sides counted on a key that only one had freed. One gave it a deadline, and the other counted past that. The key expired at the merge, and the count was in no history.

**Cause.** The two counts had different blank bases, of which one absorbs the other. `countedPast` looked only at the winner's.

**Fix.** That of [the add past a deadline](add-past-a-deadline-was-lost-beside-a-delete.md).

**Test.** `TestExpiryAndFreeingKeepWhatALaterMergeNeeds`, and the case `storage/half-freed-counter-loses-a-count`.

**Cost.** None.
