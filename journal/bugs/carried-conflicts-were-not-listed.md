# A carried file made conflicts of expired fields, and their keys were not listed

**Found by** a model-run tester of the operator's tools. The fix for [a `DEL` after a cut merge](del-after-a-cut-merge-erased-unseen-members.md) caused it.

**How it showed.** A file brought fields of 1,000 hashes that had expired. All were conflicts, though by a link they just expire. `ATOLL.CONFLICTED` listed none of those keys on the standby, or on the host after a restart.

**Cause.** There were two. Until a file is merged, its records count as those of a cut merge, so the host ended the hashes as if their rows were out of reach. And a store searched only keys that it had seen forked or with a history, which a head with lapsed rows need not be.

**Fix.** An expiry leaves out the records that the island is taking in (`internal/island/order/expiry.go`). If that carry fails, they expire as after a whole merge. A store suspects every key that has hidden rows under a head that may have losers (`internal/storage/store/collections.go`).

**Test.** `TestAFilesFieldsOfHashesThatHaveExpiredAreNoConflicts` and `TestAKeyWhoseMembersHaveLapsedIsAmongTheConflicted` failed without their fixes. The case is `ops/carried-conflicts-are-not-listed`.

**Cost.** One more lookup for a write under such a head.

**With no file.** A model-run tester's record once had the same omission on 5 of 7 nodes, for a sorted set that had expired in a merge that was cut short. A script for that on real processes did not repeat it, even before this fix. `TestAKeeperListsAKeyWithConflictsHoweverManyStepsItSkips` finds such an omission in its 41st random history without the fix, and none in 800 with it.
