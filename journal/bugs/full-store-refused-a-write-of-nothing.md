# A full store refused a write of nothing

**Found by** a model-run tester of [the fix](overwrites-filled-the-disks.md) that caused it.

**How it showed.** `SETNX` of over 38 bytes on a collection got `the store is full`.

**Cause.** That fix counts a long `SET` over a collection as growth, since the collection may be smaller. It ignored the condition.

**Fix.** It counts only if it would take effect. **Test.** `TestAFullStoreAnswersASetThatLeavesACollectionAlone`.

**Left.** One that does replace a larger collection is still refused. A `DEL` of it works.

**Cost.** None known.
