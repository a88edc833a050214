# One bad sector in each keeper's checkpoint lost the store

**Found by** looking for the same mistake as in [all-keepers-damaged.md](all-keepers-damaged.md). `test/cases/disks/all-checkpoints-damaged` shows it.

**How it showed.** Three keepers each had 512 bad bytes in their checkpoint. All started with nearly nothing, and refused reads for good.

**Cause.** A checkpoint with any fault was not used at all, nor was one whose history file had a fault. In a mesh of any age most bytes are in those two files.

**Fix.** Each checkpoint, parcel and history file has a parity of 64 KiB (`disk/parity.go`). It gives the wrong bits of one run of bad bytes, and the frames' checksums say where they are. A log already lost only its bad frames, but for an unreadable sector, which cost all that followed; that is mended too.

**Not taken.** Using the good chunks of each node and joining them. A frontier cannot say which keys a copy lacks, so no node could tell when the union is whole.

**Tests.** `parity_test.go` in `disk`, `TestBadBytesInACheckpointParcelOrHistoryLoseNothing` in `replica`, and `TestABadByteInEveryCheckpointLosesNothing` in `sim`.

**Cost.** Up to 64 KiB for each parcel and 128 KiB for each checkpoint, so a small file doubles. A start reads each twice. The first start after an upgrade reads the whole history once.

**Still open.** Two separate faults in the checkpoint or history of every keeper. The files are then set aside, and the way out is `atoll recover` and a backup.
