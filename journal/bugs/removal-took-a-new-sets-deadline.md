# A removal took the deadline off a set that was made anew

**Found by** a model-run tester of collections.

**How it showed.** The north deleted a set, and made it again with a deadline. The south removed one member of the old set. After the merge the new set had no deadline.

**Cause.** Of heads that unite, the longest life counts. The south's head did not say that the `DEL` had seen all its members.

**Fix.** A write that adds no member names the last ones that may have. A head whose adds are all deleted, or are all earlier than a delete that beats them, keeps no key in being and gives no deadline (`record/hollow.go`). So a `PERSIST` of the old set is mended too, and so is a set that was emptied by removals, if it began after its key's last expiry.

**Test.** `TestAHeadWithNoMemberLeftGivesNoDeadline`.

**Cost.** It needs feature level 2. Such a head is about 12 bytes larger.
