# A restore under one ID left a stock empty

**Found by** a model-run tester of [the fix](restored-stocks-counted-twice.md) that caused it (`resent-fillstock-leaves-no-units`).

**How it showed.** Two islands ran `ATOLL.FILLSTOCK` under one ID, and the stock had 0 of 10 units.

**Cause.** The join voided one run, and the correction of repeated IDs took one back too.

**Fix.** From feature level 2, an ID notes no units for that command.

**Test.** `TestAStockThatTwoIslandsRestoreUnderOneIDCountsOnce`. **Cost.** None.
