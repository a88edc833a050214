# An earlier SETID beat a later one

**Found by** a model-run tester of the fixes to merging.

**How it showed.** The north moved a group to the end. The south later moved it to a middle entry, or created it at 0. After the merge it skipped the rest.

**Cause.** A `SETID` that went forward kept the group's round, so its marks counted though it had lost.

**Fix.** Every `SETID` begins a round; see [the decision](../decisions/groups-in-a-merge.md).

**Test.** `TestGroupsMergeByTheOrderOfTheirCommands`, and the case `types/earlier-setid-beats-a-later-one`.

**Cost.** A read of a group that has been moved looks at up to four marks for each run.
