# A confirmed write that damage had zeroed passed for one that was never saved

**Found by** the fix for [the last sector of a log](last-sector-of-a-log.md), which left it open.

**How it showed.** A power cut takes the last frame's seals, which are not synced. Damage then zeroes two of its sectors, or one and its guard. The keeper reported nothing, and served the values from before. Other damage hid too, if the frame had a value with 64 zeros.

**Cause.** Frames were written over zeros, so zeros were the mark of a tear.

**Fix.** [Filler](../decisions/filler-ahead-of-a-log.md), with no further sync.

**Tests.** `TestNoDamageToASyncedFramePassesForATear`, `TestZerosInAValueDoNotMakeDamagePassForATear` and `TestAKeeperWithAZeroedLastFrameAndGuardDoesNotServeTheValueBefore` fail without it. `TestNoTearFromAnyByteOnIsReported` guards against false alarms.

**Left.** The last log of an earlier format is judged by its zeros, once, at the upgrade. A polite stop leaves it sealed.
