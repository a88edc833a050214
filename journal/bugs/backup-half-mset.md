# A backup held half an MSET

**Found by** a model-run tester of operations (`backups/backup-half-mset`).

**How it showed.** Two keys were always set together, and a backup made beside that writer had them different.

**Cause.** Each key was read at a moment of its own.

**Fix.** `ATOLL.SNAPSHOT` has one keeper remember its store as it is between two batches, with no parcel half joined (`store/snapshot.go`). A later write first saves the state that it replaces.
History only grows, so a snapshot needs only its ends. `ATOLL.DUMPAT` reads a key from there, also through a cache. A backup whose snapshot has gone starts again.

| Option | |
|---|---|
| Go over what changed, until one page of changes is the last | Never ends if the writers are faster than the backup's link, or if a round trip has more changes than a page |
| Let the client name the snapshot | A resent command would make two of one name, on two keepers |
| Copy the whole store | Stops writes meanwhile, and doubles the memory even when nothing changes |

**Tests.** `TestABackupHasAllKeysAsTheyWereAtOneMoment` and `TestABackupStartsAgainOnceItsSnapshotHasGone` in `bulk`, on a keeper and a cache. `TestEachSnapshotStaysAsItWas` in `store`.

**Cost.** The keeper holds one old state for each key that changes, until 15 s after the backup. A restart or a change of keeper starts the backup again. One to standard output needs room in `TMPDIR`.
A backup waits while its keeper joins a parcel, and is refused on a cache that has shown writes which its keepers lack. `atoll export` [came later](export-half-mset.md).
