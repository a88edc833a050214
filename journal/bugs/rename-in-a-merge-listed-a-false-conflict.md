# A RENAME in a merge listed a false conflict

**Found by** a model-run tester of the fix for missing rows. It was the removal that the same app had made in the target.

**Cause.** The members of a copy are not named by its request, so nobody asked for their states.

**Fix.** The host asks for them as it writes them.

**Test.** `TestANewCollectionInAMergeHasNoTraceOfTheOneThatWasEmptied`. **Cost.** A round trip, if the other side has emptied the target.

**In `cases/`:** `record/rename-in-a-merge-lists-a-false-conflict`.
