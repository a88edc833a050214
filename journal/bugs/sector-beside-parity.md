# One bad sector where a checkpoint's frames met its parity lost the file

**Found by** a model-run tester of the disk fixes (`test/cases/disks/one-sector-beats-parity`).

**How it showed.** With that sector overwritten on three keepers, no checkpoint was used and every read was refused. In a file under 4 KiB, any bad sector did it.

**Cause.** The parity came straight after the last frame, so one run spoiled both. The test clipped its damage at the end of the frames.

**Fix.** A hole of 32 KiB, the longest run that is promised, lies between them.

**Not taken.** Trying more patches. A small file and its parity shared one sector, so nothing was left to patch from.

**Tests.** `TestARunAtTheEndOfAParcelsFramesIsMended` in `disk`; `spoil` no longer clips. Tests that damage a random byte skip the hole, or most of their tries would be harmless.

**Cost.** Each checkpoint and parcel is 32 KiB longer, and takes about one more block where the file system has holes. The simulated disk has none, so no parcel now fits on its nearly full one.
