# A backup on a restarted cache lacked the other side's writes

**Found by** a model-run tester of the fixes to stored data: `test/cases/backups/backup-on-restarted-cache-is-short`. `backup --prefix` exited with 0, no warning, and 0 of 1,025 keys.

**Cause.** Two fixes missed each other. A keeper in a merge now refuses only the keys that are on their way, and a snapshot passed as a read of the empty key. The later reads waited for the merge, and then read that old snapshot. And a restarted node has no excuse for missing those writes, so its status did not call this a merge.

**Fix.** A snapshot is barred as a listing is. The status says `merging` while the node's source knows of keys that are on their way.

**Test.** `TestAKeeperThatRestartsInAMergeServesTheOtherKeys` now asks for a snapshot.

The same tester ran 20 backups at one keeper, which kept 16 snapshots, so they evicted each other and some failed (`test/cases/backups/twenty-backups-evict-each-other`). A write is saved only in the newest snapshot, so more cost little, and the limit is now 50. Past it they still fail, with an error.
