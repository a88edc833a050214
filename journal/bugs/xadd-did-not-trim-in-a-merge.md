# XADD with an exact trim left entries in a merge

**Found by** a model-run tester of recorded runs. `XADD MAXLEN 3` left 11 entries.

**Cause.** It trimmed by the rows that the host had so far.

**Fix.** An exact trim needs the whole stream. A rough one waits for it briefly, and is otherwise left to a later `XADD`. See [the decision](../decisions/whole-collections.md).

**Test.** `TestEveryCommandOnASmallCollectionRunsInAMergeAsAfterIt`. **Cost.** On a large stream, an `XADD` with an exact trim gets `TRYAGAIN` until the merge has brought it.

**In `cases/`:** `record/xadd-in-a-merge-does-not-trim`.
