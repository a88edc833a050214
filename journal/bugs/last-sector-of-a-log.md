# A torn or zeroed last sector cost a log its saved frames

**Found by** a model-run review of the design, and a model-run census of this journal.

**How it showed.** In tests written for it. A sector that a power cut ruins in mid-write took the earlier, saved frames in it. If it was left as zeros, the keeper reported nothing, and served the values from before.

**Cause.** Frames share sectors, and the only proof that the last was synced lay beside it.

**Fix.** [Guards](../decisions/guards-and-second-parity.md). They mend any one sector of the last two frames, and show a wider loss of anything before the last.

**Tests.** `guard_test.go` in `disk`, and `TestAKeeperWithAZeroedLastFrameDoesNotServeTheValueBefore`.

**Cost.** 40 to 55 µs a sync, or 4 to 9%. 20 KiB a log.

**Left.** A power cut takes both seals, and damage then zeroes two or more sectors of the last frame alone (`TestOpenTwoZeroedSectorsOfAnUnsealedFramePassForATear`). In another run the power fails during that frame's sync, and leaves those sectors out. The disks are the same. The second run is any power cut under load, after which every keeper of a cut-off site must serve; the first must wait.
