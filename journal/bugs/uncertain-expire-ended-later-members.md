# An uncertain EXPIRE ended its session's later members

**Found by** a model-run tester of the order of writes (`sessions/uncertain-expire-ends-later-members`). Release 0.4.0 did not have it.

**How it showed.** A split left `EXPIRE cart 3` uncertain. A field that the app saved 5 s later was only a conflict after the merge.

**Cause.** A [pinned](../decisions/pins.md) head keeps its base, so it folded with the ended one and took its timer.

**Fix.** A pinned head gives its deadline to the siblings from below its rank, if theirs is sooner. A longer one stays, since it may be another app's renewal.

**Test.** `TestAWriteAfterADoubtMergesWithOthersAsUsual`.

**Left.** If another app changes a member after the floor and before the uncertain deadline, that deadline still holds. Timers have no stamps of their own.
