# No backup could be restored once every keeper's disk was gone

**Found by** a model-run tester of the operator's tools. `test/cases/backups/restore-after-keepers-lost` now shows it.

**How it showed.** With all keepers wiped and the caches alive, `atoll restore` failed with `no keeper`, and neither it nor the manual named a way out.

**Cause.** Only a whole host makes a copy whole, and only `init` made a first one. The mesh must not decide this itself: a keeper that is only away, or whose disk is only unmounted, looks the same, and it would answer "no such key" for saved writes.

**Fix.** `atoll recover` declares a stopped node's folder whole, be it empty, partial or damaged. The restore's error, the status and the manual name it.

**What failed on the way.** With that alone, as with `init` on a wiped node, the restore exited with 0 and wrote nothing. It went through the cache that had served the backup, which still remembered every key, so each seemed to have a value. The keepers had none.
A recovery now leaves one empty record that proofs name, and a node that hears of it forgets what it has shown of records that are out of reach.

**Tests.** `TestAMeshGoesOnWithItsCachesOnceAWipedKeeperIsRecovered`, which fails without that forgetting, and `TestRecoveringOneDamagedCopyKeepsWhatAnyOfThemHas`, both in `sim`.

**Cost.** A new command, and one more origin for each recovery.
