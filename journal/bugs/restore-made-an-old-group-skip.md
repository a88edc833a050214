# A plain restore made a group with no round skip entries

**Found by** a model-run tester of the operator's tools (`test/cases/upkeep/restore-makes-an-upgraded-group-skip-entries.py`).

**How it showed.** A group was rewound under 0.4.0. After an upgrade and a restore, it never delivered the entries that the backup had as read. So did one that was made at 0 in a new stream.

**Cause.** Only rounds kept a file's marks from counting for a live group, and those groups have none.

**Fix.** A restore that keeps present values leaves out the rows of each group that is live, and behind the file's. Any other is filled as before, so that an interrupted restore can be finished.

**Test.** `TestARestoreMakesNoLiveGroupSkipEntries`.

**Cost.** One more pass over a file with collections, and an `XINFO GROUPS` for each stream with groups. A user who may not run that gets the old behaviour.
