# In a merge, commands on a stream missed the app's own entries and group

**Found by** a model-run tester of recorded runs. After one `XADD`, `XDEL`, `XACK` and `XTRIM` gave 0, and `XREADGROUP` gave `NOGROUP`. `XCLAIM` handed out an acknowledged entry, and `XADD MS-*` took a lower ID.

**Cause.** A stream counted as behind only until its head had come, and only the commands that asked were refused.

**Fix.** A stream is behind until its rows have come, and a command needs them all unless it says otherwise. See [the decision](../decisions/whole-collections.md).

**Test.** `TestEveryCommandOnASmallCollectionRunsInAMergeAsAfterIt` and `TestWritesToNamedMembersOfALargeCollectionGoOnInAMerge`. **Cost.** On a large stream, those that need all the rows get `TRYAGAIN` until the merge has brought them.

**In `cases/`:** `record/stream-commands-miss-own-entries-in-a-merge`.
