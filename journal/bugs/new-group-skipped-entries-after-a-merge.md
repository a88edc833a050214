# A group that was made anew or rewound skipped entries

**Found by** a model-run tester of collections.

**How it showed.** The north set a group to 0, and the south read one entry. After the merge the group skipped all that it had ever read. A default restore did the same to a live group that had been rewound.

**Cause.** A group's marks only rise in a merge, and a restore filled in the missing ones.

**Fix.** A group that goes back, or is made anew, begins a round, which is part of its marks' names.

**Test.** `TestGroupsMergeByTheOrderOfTheirCommands`, and the cases `types/new-group-skips-entries-after-a-merge` and `upkeep/restore-makes-a-live-group-skip-entries`.

**Cost.** It needs feature level 2. If two sides make a group at different places, what the earlier one has delivered may come again.
