# One pop in a merge that was then cut stopped its queue

**Found by** a model-run tester of the fix for missing rows. That fix caused it. Pops, scripts and `WATCH` were refused for the whole split, and so was `HSET` of an emptied hash with a deadline.

**Cause.** A fetch logged the head even if it could not bring the rows, and a collection with rows out of reach refused all that did not name its members.

**Fix.** Such a fetch logs nothing, and those commands go on with what the island has. See [the decision](../decisions/whole-collections.md).

**Test.** `TestACollectionWorksOnAfterASplitHasCutItsMerge`. **Cost.** None.

**In `cases/`:** `record/pop-in-a-cut-merge-stops-its-queue`.
