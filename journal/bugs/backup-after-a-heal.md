# A backup just after a heal lacked the other island's writes

**Found by** a model-run tester of the operator's tools (`backups/backup-after-heal-silent`).

**How it showed.** The backup had 1 key of 5,001, gave no warning, and exited with 0.

**Cause.** It warned of absent nodes and of transfers under way. Just after a heal there are neither.

**Fix.** The status says `merging` from the moment that a member of another epoch enters the view until the node can show all that it brought.
`backup`, `export`, `restore` and `import` wait for that, up to a minute, and then warn. The last two did not warn of a split at all.

**Test.** `TestANodeThatListsAllMembersAndNoMergeHasTheirWrites`.

**Cost.** Those commands start later during a merge.

**What failed.** The first try went by exempt records alone, with a read in between to be sure that they were known. Reads go on under older proofs, and the case still failed.

**Just after a start.** A model-run tester of stored data began a backup as its mesh started, and got 5,100 of 8,000 conflicts with no warning (`test/cases/backups/backup-after-start-lacks-losers`). A node that has no host yet knows of no merge. The job now has a read served before it looks at the status. The warning of a merge is also no longer hidden by that of an absent node. The case is its only test.
