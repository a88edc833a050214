# After a cut merge, a `DEL` erased a stream's entries from the other side

**Found by** a model-run tester of the late fixes. It is older than those.

**How it showed.** Site b adds an entry in a split. In the merge site a adds one too, and so gets the key's head. A second split cuts the merge, and site a deletes the stream. After the heal, b's entry is neither there nor a conflict.

**Cause,** from the heads in the simulator. The `DEL` [spares the records that it lacks](del-after-a-cut-merge-erased-unseen-members.md). But b's host joins the stream's runs after the cut, and that chore writes a head. In `unite`, a chore's head that stands on a deleted write has all its live records deleted, and those include b's own entry. A `SET` or an expiry keeps the entry. By reading, any chore on the far side could do the same to a set or hash.

**Fix.** A chore's head now names the chores' own records (`chores`, in `internal/data/record/extent.go`), and `unite` takes only those. The rest are the `DEL`'s to name or to spare. Such heads exist only at feature level 2.

**Not chosen.** The `DEL` could name the records that it spared in `lapsed`. But a string does not pass those on, so `SET`, `DEL`, `XADD`, `DEL` would still have lost the entry. Or the chore's head could count as an app's write if the `DEL` had spared anything. The entries would then stay in the stream, but so would those that the deleting side had already got and shown.

**Test.** `TestAnEntryThatACutMergeKeptAwayIsNotErasedUnseen` ends a stream in eleven ways. Five lost the entry without the fix: those that end in a `DEL` or `EXPIRE 0` of a stream. `TestEverySavedWriteOutlastsCutMerges` accounts for every write in random tales whose merges bring only heads. It found this bug once in 10,000 tales, and [one more](head-ahead-of-its-history-lost-a-member.md). With both fixes, 40,000 lost nothing. The case is `record/del-after-a-cut-merge-erases-unseen-entries`.

**Cost.** A chore's head grows by one range for each log that has tended it, until an app's next write. If the stream was deleted and made anew, the unseen entries are now conflicts, as a set's members are. Before, they were in the new stream if a chore had happened to run.

## Beside a renewal or a removal

A model-run tester of this fix found the same loss in sets and sorted sets, if site b sent `EXPIRE` or `SREM` after the cut. Such a head named only the last write that had added members. The `DEL` had seen that one, so the head counted as empty, and its rows were neither shown nor listed.

**Fix.** It now names all the records that may have added members (`lastAdds`, in `internal/data/record/hollow.go`). The member stays in the set.

**Test.** `TestAnUnseenMemberOutlastsADelBesideItsOwnSitesRenewal` failed without it. The case is `record/del-and-far-renewal-erase-unseen-members`.

**Cost.** After a removal or a new deadline, a head has its live records twice. As beside an add, a member of the spared records comes back even if the deleting side had got it. That is open, in sets and sorted sets: `TestOpenADeletedMemberFromACutMergeComesBackWithARenewal`.

## Since lives

With [lives](../decisions/lives-of-collections.md), a removal names only the records that its host holds, and the host removes the rows that have come ahead of theirs. The unseen members stay, and the seen ones do not come back. An end judges no row. `TestADelInACutMergeTakesJustTheMembersThatItShowed` and `TestAnExpiryInACutMergeMakesNoConflictOfTheMembersToCome` failed before.

**Left.** If the collection has over 10,000 members, the unseen ones are still conflicts (`TestADelOfALargeCollectionInACutMergeLeavesNoMemberAndLosesNone`).
