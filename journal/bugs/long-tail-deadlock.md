# A long tail stopped the mesh for good

**Found by** a model-run tester of disks (`test/cases/short-outage/long-tail-deadlocks-mesh`).

**How it showed.** All nodes crashed while the host's sync was slow. After that every command got `STALE` or `TRYAGAIN`, and restarts did not help.

**Cause.** A standby confirmed nothing while its tail was a quarter full. The next host must hold that tail before it orders anything, and proposes it to the same standby. The tail shrinks only once it is confirmed.

**Fix.** A standby holds its host back only while a batch that it has confirmed is not shown yet, which ends with no more help from the standby. It takes a batch that is in its tail even if the tail is full. A full tail no longer counts as a failed disk: in a mesh of two, that left no standby to drain it through.

**The same mistake elsewhere.** A former standby offered only the first 2 MiB of its tail, and went on as its own copy took those. If its disk had failed it never did, and the host waited for the rest. It now offers last what its parent in the feed already has.

**Tests.** `TestAStandbyHandsOverATailOfAnyLength` in `order`; `TestAMeshServesAfterACrashWithALongTail` and `TestAStandbyWhoseDiskFailsHandsOverALongTail` in `sim`. Each failed before.

**Cost.** None on a sound mesh. A long tail goes over at 2 MiB for each 200 ms at best.

**Not taken.** Counting only an epoch's own batches towards the limit would let each epoch add 16 MiB.
