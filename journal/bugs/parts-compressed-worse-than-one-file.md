# Parts compressed far worse than one file, and did not fit

**Found by** a model-run tester of [the change](../decisions/room-for-a-checkpoint.md) that brought parts. It was in no release.

**How it showed.** An app copies each notice to 20 or 50 keys. After an upgrade, or a merge, the checkpoint failed with `ENOSPC`, and deletes then filled the disk. 0.6.0 held.

**Cause.** One file has the keys in the order of their rows, so neighbours compress together. Parts divide them by hash, and were over ten times as large.
I had taken the last checkpoint, or a parcel, for a bound of the parts. I had thought of the loss, and guessed that the margin would cover it. All my tests had values that compress alone, or not at all.

**Fix.** A dry run chooses the shape before the first parts, and after a large parcel (`replica/measure.go`). If one file is better, the budget keeps room for that.

**On the way.** The dry run shifted the timing of `TestAHistoryThatHasFilledTheDisksAgesOut`, which then showed three small faults. An advert that trailed by under 256 KiB made an equal disk look larger,
so two keepers gave up their copies. That same step hid the limit of a tiny store. And a tiny store was charged its parts' full parities, so increments were refused early.

**Tests.** `TestKeysThatCompressOnlySideBySideStayInOneFile`, and in `test/cases/disks`, `upgrade-outgrows-a-small-disk` and `merged-copies-fill-a-small-disk`.

**Cost.** Two more exports before a folder's first parts, and one after a large merge on a small disk.

**Left.** A folder that is already in parts, and too full for a second copy, still takes such a parcel by its own size. If the parts then do not fit, only a rewrite helps, which needs two other keepers.
