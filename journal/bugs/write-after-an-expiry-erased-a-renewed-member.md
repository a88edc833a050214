# A write after an expiry erased a renewed member

**Found by** a model-run tester of collections.

**How it showed.** The south renewed a hash. In the north it expired, and an app counted a field from nothing. 100 and 5 merged as 5, with no conflict.

**Cause.** A row has one write for each log, so the new write replaced the expired one, though no app had seen that.

**Fix.** While a known node is away, the host first copies the expired write to a hidden row, its shelf. If a merge brings the collection back, the host's chore makes a conflict of it. Otherwise it goes once the floor has passed it.

This had been [rejected](../decisions/revival.md) because it grows with every expiry. But a cut-off island can renew only the collection that it had as it left. So a shelf is named after the last parting, and is written once.

**Test.** `TestAWriteAfterAnExpiryLeavesARenewedMemberAsAConflict`, `TestAMemberThatOftenExpiresInASplitTakesOneShelf`, and the case `types/write-after-expiry-erases-a-renewed-member`.

**Cost.** It needs feature level 2. None while all nodes are there. While one is away, a member that is written after an expiry takes one more row each time that a node leaves. Much old data [goes ahead of its request](expired-hash-refused-a-write.md). The conflict is listed only once the chore has run.

Sites that meet only by files needed [one more step](carried-member-was-lost-at-its-second-expiry.md).
