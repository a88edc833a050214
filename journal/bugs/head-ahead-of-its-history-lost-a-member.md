# A write erased a member whose head had come ahead of its history

**Found by** `TestEverySavedWriteOutlastsCutMerges`, once in 10,000 tales. It was not seen on real processes.

**How it showed.** Site b deleted a sorted set in a cut merge, and spared site a's member. In the next merge a request brought b's head to site a, ahead of the parcel. A `ZINCRBY` of that member there ended its old score, which was then in no history.

**Cause.** A hidden row that is neither deleted nor expired is a conflict if its key has a history. The host looked only in its own store for that, and a history comes only with the parcel.

**Fix.** The key also counts as contested while the host lacks any record that its head has seen, and that may have changed it (`contest`, in `internal/island/order/hidden_rows.go`).

**Test.** `TestADelInACutMergeLeavesTheUnseenAsConflicts` failed without it.

**Cost.** A write to a hidden row compares two more sets of records. If a head no longer names what it has deleted, as after some 2,000 islands' writes, such a write in a merge can list a needless conflict.
