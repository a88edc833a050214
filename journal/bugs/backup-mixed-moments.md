# A backup mixed two moments of one key

**Found by** a model-run tester of operations (`backups/backup-mixes-moments`).

**How it showed.** A conflict was restored while a backup ran. The file had its value neither as the key's nor as a conflict, and a deleted key was not in it at all. The command exited with 0.

**Cause.** It read all values in one pass, and all histories in a second. A restore or a merge moves a value from one to the other.

**Fix.** One scan, `ATOLL.WRITTEN`, lists every key that was ever written, and `ATOLL.DUMP` reads a value with its conflicts under one lock. `atoll conflicts` reads the same way.
Reading the histories before and after the values was considered. A key can leave and enter each list twice, so no order of separate scans finds them all.

The command also looks again, just before it names the file, that no other has appeared.

**Test.** `TestABackupHasEachKeyAsItWasAtOneMoment`, on a keeper and a cache. It failed before.

**Cost.** One command for each key, where there was one for 30; `docs/cli.md` has the times. This release's `atoll backup` and `atoll conflicts` need a node of this release.

**Left.** Keys differ in their moments, so a backup can hold part of an `MSET` that was saved while it ran (`backups/backup-half-mset`). One moment for all needs a snapshot of the store that outlasts a restart of its node. See [backup-half-mset](backup-half-mset.md).
