# A restore failed after the recovery of a damaged folder

**Found by** a model-run tester of the operator's tools (`restore-fails-after-recovering-a-damaged-folder`).

**How it showed.** The folder had lost its checkpoint. After `recover`, each restore ended with `STALE`, until the other keeper's folder was written off.

**Cause.** The log's values rest on records of the checkpoint, and those count as lost only once no folder is unaccounted for.

**Fix.** `recover` saves them as lost, since it is the operator's word that no better copy will return. If one does, they stop being so.

**Tests.** `TestARecoveredCopyWaitsForNoRecordThatItHasLost`, and the case.

**Cost.** None.
