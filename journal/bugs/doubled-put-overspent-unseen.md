# A put that two islands ran was spent twice, and nothing showed it

**Found by** a model-run tester of the known issues (`known/doubled-put-overspends-stock`).

**How it showed.** A stock that was given 12 units granted 22 takes. It then read 0, and forgot the debt after 10 minutes.

**Cause.** Each island's put can be taken at once. The merge undid the second only as far as units were left, and only the notes knew of the rest.

**Fix, in part.** The rest is now a debt in the ledger. The stock gets the conflict `-10`, `ATOLL.SHARES` shows the share below zero, and the next puts pay first. The takes themselves [cannot be prevented](../decisions/stock.md#a-put-that-two-islands-spend) while each island may take what it has put.

**What failed.** The first fix let the total go to -10. `TestAStockCountsEachIDOnceThroughSplitsCrashesAndOldDisks` then saw totals down to -35, and the manual promises none below zero.

**Tests.** `TestAnOverdraftIsAConflictAndTheNextPutPaysIt`, `TestADebtThatTwoIslandsPayIsPaidOnce`. The case stays open.

**Cost.** A debt takes one more line of the ledger. The conflict stays until it is dismissed, also once the debt is paid.
