# A node on a disk snapshot vouched for what its folder had since done

**Found by** the fixes for [unaccounted folders](unaccounted-folders.md) and [absent caches](absent-cache-locked-shares.md), which left it open.

**How it showed.** A stock went below zero, and a saved write was called `NOT_SAVED`.

**Cause.** A folder that a snapshot has rolled back passed for one after a crash.

**Fix.** [Two changes](../decisions/snapshots.md). A holder trusts no list of bystanders from its disk. And other nodes notice a folder that is younger than they have seen it.

**Tests.** `TestAHoldersSnapshotMissesNoTakeThatOnlyACacheHas`, `TestASnapshotThatIsOlderThanItsNodeWasSeenAnswersForNobody` and `TestAFolderThatAnOldSnapshotHadReplacedTakesNoStockBelowZero` fail without them.

**Left.** A snapshot that is newer than the node's last advert, or that no running node can contradict. Three `TestOpen` tests keep showing that.
