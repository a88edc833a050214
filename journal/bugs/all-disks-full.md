# With every disk full, reads and deletes were refused

**Found by** a model-run stress tester (`test/cases/disks/all-disks-full.py`).

**How it showed.** Once no disk took a write, `GET` gave `STALE` and `DEL` gave `TRYAGAIN`, so no command could make room.

**Cause.** Nothing stopped a store from filling its disks, and a proof of freshness needs an epoch, which needs two working disks.

**Fix.** A node's advert gives the store that its disk has room for, and [the limit](store-outgrew-memory.md) takes in the second largest. On a small disk checkpoints come
sooner, and the log waits rather than take the room of the one under way (`internal/replica/room.go`).
Where disks fill all the same, a tally of what every node shows stands in for the proofs (`internal/fresh/standstill.go`). It needs an answer from every known node, so it misses no acknowledged write.

**Tests.** `TestAMeshThatCanSaveNothingStillAnswersReads`, `TestAStandstillServesNothingStaleWhenOneSideRecovers`, `TestADiskNeverFillsWithAStoresOwnWrites`, `TestOneSmallDiskCostsOnlyItsNode` and `TestOnASmallDiskTheLogWaitsForTheCheckpoint`.

**Cost.** A store that does not compress may take a third of its disk. Near that, writes wait for checkpoints.

**What failed on the way.** With earlier checkpoints alone, overwrites at full speed outran the checkpoint and filled three disks of 32 MiB in under a second.

**Rejected.** The smallest disk as the limit: one disk that something else has filled would stop every new key.
An epoch that only proves: it would inherit the write that found the disks full, which no node can sync.

**Still open.** With under two working disks, reads are refused ([no longer](full-disks-and-an-absent-node-refused-reads.md) for an absent node) if no keeper has all that the others show. That is so when caches saved writes after the keepers' disks filled, and
can be after a node restarts while a standby has an unsaved write.

**In `cases/`:** `disks/full-and-one-node-off-refuses-reads`.
