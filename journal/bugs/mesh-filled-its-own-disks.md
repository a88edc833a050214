# The mesh filled its own disks, and stopped for good

**Found by** a model-run tester of limits, and for a solo node by a helper who traced it. It is row 1.4.

**How it showed.** After a merge of two full islands, pops, deletes or the host's own moving of losers filled every disk. There was then no host and no `DEL`, even after a restart.
A solo node that was cut off had no limit at all.

**Cause.** A checkpoint needed room for a second copy. Nothing asked whether a parcel left that room, and the logs' limit was lifted once it was gone.
The folder counted only its batches' bytes, and no parcel before its join. The disk's limit went by the second largest disk, which an island of one lacks.

**Fix.** One budget (`island/room/budget.go`) goes by the files' real sizes, and charges logs, parcels and the history. Small disks get [checkpoints in parts](../decisions/room-for-a-checkpoint.md).
A parcel that does not fit waits, and the status says why. A folder that is full even so is rewritten while other disks cover it. Once disks have room only for deletes, shedding stops and new IDs get 1 MiB.

**Tests.** In `room`: `TestALoneNodesOwnDiskSetsItsLimit` and `TestTwoFullIslandsMergeAndDeleteWithNoRewrite`. In `replica`: `parts_test.go`, and `TestAFolderThatAnEarlierReleaseFilledIsRescuedByOneOtherDisk`.
In the simulator: `large_merges_test.go`. In `test/cases/disks`: the four cases that fill disks, and `folders-that-0.6.0-filled-are-rescued`.

**Left.**
- A merge that does not fit ends only with more room if keys, not values, are its bulk. Markers are freed only after it.
  By the code, deleting such keys all the same gives each side markers for the other's keys, which can fill its disk. The open test is `TestOpenAMergeOfLongKeysThatDoesNotFitOutlastsTheirDeletes`.
- A node that took a parcel on the strength of two other keepers, and loses them before its rewrite, can fill its disk until they are back.
- A lone node whose keys alone 0.6.0 let fill its disk needs a larger one.
