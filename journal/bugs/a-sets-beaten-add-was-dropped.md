# A set's beaten add dropped out of the conflicts

**Found by** the last check of 0.4.0, and a model-run reviewer.

**How it showed.** An add that a delete had beaten by its stamp was listed, and then vanished. That took an expiry, a `DEL` or `SET` with over 8 KiB of such adds, a `DEL` in mid-merge, or a change of type.

**Cause.** That an add has lost is not stored. Its record stays among the live ones, and each of those writes moved all of these to the expired or the deleted.

**Fix.** An expired add stays beaten, unless it expired before the delete. Every write that can replace a set passes `replaceable`, which first waits for all rows and archives the beaten ones. If a split has cut the merge short, a `SET` or `DEL` goes on, and makes conflicts of all members.

**Test.** `TestAnExpiryKeepsABeatenAddThatIsNotYetArchived`, `TestAnAddThatADelHasBeatenOutlastsTheNextWriteOfItsSet`, `TestReplacingASetInAMergeKeepsABeatenAdd` and `TestExpiryAndFreeingKeepWhatALaterMergeNeeds`.

**Cost.** Replacing such a set may get `TRYAGAIN` while a merge brings it, or while the host archives 20,000 of its adds a second. That is only a set whose key has had a string's `DEL`, or one after an uncertain write.
