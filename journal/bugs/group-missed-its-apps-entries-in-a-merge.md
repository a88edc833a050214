# In a merge, a group missed the entries that its own app had added

**Found by** a model-run tester of the core. 0.4.0 has it too.

**How it showed.** An app queued 300 jobs in a split. After the heal, its `XREADGROUP` gave nil. After one more `XADD` it gave that entry, ahead of the 300.

**Cause.** A read of new entries goes on in a merge, with whatever the host has. That is right for the host's own side, whose reads may miss the other's writes. But this app's node had the entries.

**Fix.** If the app's node has records of the stream that the host lacks, the group gives neither nil nor an entry of the merge's own until it knows that it skips nothing. No row says where a run ends, so the sample of a large stream is now the last entry of each run that the merge is bringing. If the group has had all up to those, it goes on as before. If not, it needs the whole stream: a small one is fetched, and a large one gets `TRYAGAIN`. A blocked consumer waits, as a blocked reader does.

**A first try** sampled only the newest entry. A tester showed that any live producer hid the backlog, since that entry was soon one of the host's own (`record/group-misses-own-entries-behind-a-newer-one`).

**Not chosen.** Refusing whenever the app's node has more would also stop a consumer that had kept up in the split, which is the usual case.

**Test.** `TestAGroupInAMergeSkipsNoEntryThatItsAppsNodeHas`, `TestABlockedConsumerWaitsOutAMerge`, and the case `record/group-misses-own-entries-in-a-merge`.

`TestWritesToNamedMembersOfALargeCollectionGoOnInAMerge` had required this very read to go on. It now requires that of a far group with no backlog, and of the same group at the host's site.

**Cost.** None outside a merge. In one, a far consumer's first read waits two round trips. With a backlog of over 32 KiB of changes, it gets its entries only as the merge brings them.
