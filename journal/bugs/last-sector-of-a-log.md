# A torn or zeroed last sector cost a log its saved frames

**Found by** a model-run review of the design, and a model-run census of this journal.

**How it showed.** In tests written for it. A sector that a power cut ruins in mid-write took the earlier, saved frames in it. If it was left as zeros, the keeper reported nothing, and served the values from before.

**Cause.** Frames share sectors, and the only proof that the last was synced lay beside it.

**Fix.** [Guards](../decisions/guards-and-second-parity.md). They mend any one sector of the last two frames, and show a wider loss of anything before the last.

**Tests.** `guard_test.go` in `disk`, and `TestAKeeperWithAZeroedLastFrameDoesNotServeTheValueBefore`.

**Cost.** 40 to 55 µs a sync, or 4 to 9%. 20 KiB a log.

**Left.** Two zeroed sectors of a frame whose seals a power cut had taken. That was thought impossible to tell from a tear, and [is now fixed](zeroed-frame-passed-for-a-tear.md).
