# A restore gave a live group the place of a destroyed one

**Found by** a model-run tester of the operator's tools. It came with generations of groups, so 0.4.0 does not have it.

**How it showed.** A group was destroyed shortly before a backup. On a new mesh the app made it again at 0, and the backup was restored. The group delivered none of the three entries.

**Cause.** A destroyed group keeps its rows until every node has heard of that, so the backup had them. The new group's rows had the same names.

**Fix.** A restore or an import, in any mode, leaves out a closed generation, unless the file's own group is that generation.

**Test.** `TestARestoreMakesNoLiveGroupSkipEntries`, and the case `upkeep/destroyed-groups-rows-make-its-successor-skip`.

**Cost.** None.
