# The file of a written-off site lost its collections

**Found by** a model-run tester of the operator's tools: `ops/file-of-a-lost-site-loses-members`. Release 0.4.0 does not have it.

**How it showed.** A site was written off with `atoll forget --lost`, and its last file was then merged. All 1,000 sets whose earlier members that site had removed were gone, with no conflict.

**Cause.** With no node away, a record that no member held counted as gone for good. But a copy shows a file's heads before its rows, and holds its records only at the end. So the host took each such collection for empty, and ended it.

The same mistake erased members in a second way. A split cuts a merge short, the other site is written off, and it or its file comes after all. A `DEL`, a `SET`, an expiry or the last removal had meanwhile ended the rows that were away.

**Fix.** A mesh counts as parted while any member takes in a file, and the file's records stop being lost (`internal/island/fresh/intact.go`, `lost.go`). Nothing waits for records that are lost, but no write erases their rows: an emptied head is [vacated](emptied-collection-existed-in-a-split.md), and a `DEL` [makes conflicts of them](del-after-a-cut-merge-erased-unseen-members.md), as in a split.

**Test.** `TestWhatAFileIsBringingIsNotLost` and `TestAMemberThatWasWrittenOffIsNotErasedUnseen`.

**Cost.** None with no file and no write-off. Deleting a collection that names a lost record leaves an entry in its history.

**What failed.** Keeping the file's records off the list of lost ones, alone. The case still lost all 1,000 sets, since a mesh that is whole passes over what it lacks even before that list has it.
