# Small increments of a score did not add up

**Found by** a model-run tester of collections.

**How it showed.** Ten `ZINCRBY 0.01` on one side and `ZINCRBY 5` on the other merged as 0.1, with 5 as a conflict.

**Cause.** The sixth sum is 0.060000000000000005. A counter has 17 decimals, so the host logged that as a `SET`.

**Fix.** It tallies the rounded sum, and keeps the exact one beside it until a merge changes the total. Rounding alone would have changed Redis's replies.

**Test.** `TestSmallIncrementsOfAScoreKeepTheirDigitsAndAddUp`, and the case `types/small-score-increments-do-not-add-up`.

**Cost.** It needs feature level 2. Such a score takes about 13 bytes more.
