# A hidden row was never tidied

**Found by** `TestCollectionsShowNoHalfOfAWriteThroughCutMerges`, on two builds with other timing.

**How it showed.** Every copy kept a row whose life had been dropped, and the host had no chore for it. It took memory, and gave no wrong answer.

**Cause.** The chore saw a member that had lost, and sent an op to archive it. Its life ended first, so the member had only expired, and the op did nothing. That counted as applied. The row was then neither in the queue nor among those that wait for a life.

**Fix.** Such an op is skipped, so the chore looks again.

**Not chosen.** Having every row that is done with wait for its life too would list all the members of each deleted collection twice.

**Test.** `TestARowIsTidiedThoughItsLifeEndsJustAfterTheChoresLook` failed before. Both simulated runs pass with the fix.
