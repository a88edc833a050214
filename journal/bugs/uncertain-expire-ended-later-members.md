# An uncertain EXPIRE ended its session's later members

**Found by** a model-run tester of the order of writes (`sessions/uncertain-expire-ends-later-members`). Release 0.4.0 did not have it.

**How it showed.** A split left `EXPIRE cart 3` uncertain. A field that the app saved 5 s later was only a conflict after the merge.

**Cause.** A [pinned](../decisions/pins.md) head keeps its base, so it folded with the ended one and took its timer.

**Fix.** A pinned head gives its deadline to the siblings from below its rank, if theirs is sooner. A longer one stays, since it may be another app's renewal.

**Test.** `TestAWriteAfterADoubtMergesWithOthersAsUsual`.

## With another writer

If another app changed a member after the floor and before the uncertain deadline, that deadline still held, and the merged key was empty. A sibling had only the stamp of its last write. Looking for the same mistake found three more:

- An uncertain `EXPIRE k 3` ended an `INCR k` that its session saved 5 s later.
- An uncertain deadline in the past did too.
- A longer uncertain deadline beat the session's shorter one, if another app had counted since.

**Fix.** From feature level 2, a timer has the stamp of the `EXPIRE` that set it, and the rules go by that (`record/doubted_deadline.go`). A counter's deadline in doubt gives way only if the session has counted past it. So a rate limiter keeps a deadline that has ended nothing.

**Test.** `TestAnUncertainDeadlineEndsNothingThatItsSessionSavedLater` failed in six of its ten stories. The others require that another app's later deadline holds.

**Cost.** 2 bytes in the record of an `EXPIRE`, and up to 7 in later states of that key. Another app's `EXPIRE` from before the floor gives way too.

**Option that lost,** on paper. Pinning each counter in doubt needs no stamp, but would change its version at every chore. The overruled timer keeps its count of changes instead.

An uncertain `SET … EX` did the same, and was [fixed later](uncertain-write-ended-a-later-count.md).
