# An ID with an expired run counted zero

**Found by** a model-run tester. Release 0.4.0 has it.

**How it showed.** Three islands ran one `ATOLL.ONCE id HINCRBY k n 100` on a new hash, and one's hash expired. After the merge the field was 0. With two islands, a later increment of 5 left 5, not 105.

**Cause.** `Head.LeavesOut` took an expired run for counted if the shown value had any tally of its origin. The same host made a new one with its next increment, or with a correction, which is an increment of 0. So the next pass took back the last real run.

**Fix.** A row's correction starts no tally of its host. That alone left the second story. At feature level 2 a write that counts on from an expired one brings it back, so a run that is still expired is now in no value.

**Test.** `TestAnIDCountsOnceIfOneOfItsThreeRunsHasExpired`, `TestALaterIncrementMakesNoExpiredRunSeemCounted`, and the case `count-once/id-in-three-islands-counts-zero`.

**Cost.** None.

The same story with a `DEL` had [another cause](tally-began-again-after-a-delete.md).
