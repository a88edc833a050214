# After a cut merge, a `DEL` erased members that its island had never had

**Found by** a model-run tester of [vacated heads](emptied-collection-existed-in-a-split.md). 0.4.0 has it too.

**How it showed.** A write brought a set's head in a merge, and a split cut off the rows. After a `DEL`, a `SET` or an expiry there, the other side's member was neither in the set nor in its history.

**Cause.** Those writes end the rows of all the records that the head names.

**Fix.** The host now leaves out the records that a split keeps from it, and their rows become conflicts (`internal/island/order/hidden_rows.go`).

**Test.** `TestAMemberThatACutMergeKeptAwayIsNotErasedUnseen` failed in all seven forms without it.

**Cost.** A member from those records is listed even if the island had it, or if its own side knew of the deadline.

**Left.** Had the head never come, a set's member would have outlived the `DEL`. To keep those records live would also keep the rows that the island has of them, so the `DEL` would have to remove each of those by itself. That was not built (`TestOpenADelInACutMergeMakesAConflictOfAnUnseenMember`).
