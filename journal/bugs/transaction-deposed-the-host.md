# One transaction deposed host after host

**Found by** a model-run tester of plain use. Ten `SUNIONSTORE` and 1,000 `ZCARD` in one `MULTI` stalled the host for seconds. So did costly `SSCAN` patterns, and denormal scores.

**Cause.** Each key of the request walked all pending states, an oversized request ran twice, a match was charged a fixed most, and each keeper took 30 µs to read a denormal score. Even without those, the largest transaction takes longer than a neighbour waits.

**Fix.** Pending rows are chained by collection, all work pays from one budget, and a node warns its neighbours before a long turn. See [the decision](../decisions/work-of-a-request.md).

**Test.** `TestALongTransactionChangesNoHost`, `TestARequestPaysForAllThatItLooksAt` and `TestADenormalScoreIsReadExactlyByTheShortWay`. **Cost.** In the decision.

**In `cases/`:** `plain/transaction-deposes-host`.
