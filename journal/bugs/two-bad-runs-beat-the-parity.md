# Two bad spots in a checkpoint could not be mended, 1 time in 16

**Found by** a model-run census of this journal.

**How it showed.** In a test, with two runs at one place modulo 64 KiB. If that happens on every keeper, the store is lost.

**Cause.** The parity gives only the XOR of the two errors.

**Fix.** A [second parity](../decisions/guards-and-second-parity.md) in checkpoints, parcels and the history. Any two runs of up to 32 KiB are mended, also if one is in the first parity.

**Tests.** `second_parity_test.go` in `disk`.

**Cost.** 64 KiB for each file over that size, and 550 KiB more of margin on a disk under 256 MiB. Until the level has risen, each start reads the whole history twice.

**Second round.** A model-run tester of the fix found that an upgraded history got its second parity only at one more restart (`test/cases/disks/upgraded-history-has-one-parity.py`). It is now worked out at any level, and saved with the next checkpoint of format 7.

**Left.** Three runs at one place; or two in a file of under 64 KiB, whose parity is one copy. No amount of redundancy covers every damage.
