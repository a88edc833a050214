# A removed member came back in a merge

**Found by** a model-run tester of the fix for missing rows. The other side had emptied a set. After `SADD` of a new member, the old one showed again.

**Cause.** A new collection keeps the records of the emptied one, and the removals had not come.

**Fix.** The host ends the old rows first, as it already did for a whole collection. They are no conflicts.

**Test.** `TestANewCollectionInAMergeHasNoTraceOfTheOneThatWasEmptied`. **Cost.** If those rows have over 1 MiB, the write gets `TRYAGAIN` until the merge has ended.

**In `cases/`:** `record/removed-member-returns-in-a-merge`.
