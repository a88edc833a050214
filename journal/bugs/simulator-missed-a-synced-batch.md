# A write seemed to be saved without a sync: refuted

**Found by** the simulator, in `TestLoadThatAllNodesShareChangesNoMemberHostOrRole` with `-seed 6`. CI does not run that seed.

**How it showed.** One of the mesh's first writes "was saved without being synced".

**Cause.** The judge's. At the moment of that answer, both disks were replayed as after a power cut. The host's store had the value, and the standby's tail had its batch.
The judge had never noted the batch. It looks at tails only as a job of the log's lane starts; why it missed this one is not traced.

**Fix.** None. The judge errs on the strict side, so that seed still fails.

**Test and cost.** None.
