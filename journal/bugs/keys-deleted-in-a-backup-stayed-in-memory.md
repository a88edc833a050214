# Keys deleted in a backup stayed in memory

**Found by** a model-run tester of storage (`storage/keys-deleted-in-a-backup-stay-in-memory`).

**How it showed.** 5,000 keys were deleted while a keeper held a snapshot. It kept them all afterwards.

**Cause.** The store passed over the rows that a snapshot had, and noted the floor as done.

**Fix.** It then looks again, after the usual wait.

**Test.** `TestKeysThatASnapshotHasKeptAreDroppedAfterIt`.

**Cost.** A pass over the markers every 3 s, for the rest of such a backup.
