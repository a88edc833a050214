# A voided restore let a stock overspend in the next split

**Found by** a model-run tester of [the fix for restored stocks](restored-stocks-counted-twice.md) (`voided-restore-lets-a-stock-overspend`).

**How it showed.** After a merge a stock had shares of 5, 5 and -4, and rightly showed 6. In the next split, each side took 5.

**Cause.** Only the total covered a share below zero, and each island has its own copy of that. A wrong reclaim leaves such a share too.

**Fix.** Every host keeps back the debt in the first shares of the ledger that have units. That needs no write, and no moment with all holders in reach.

**Test.** `TestWhatWasTakenFromAVoidedStockCannotBeTakenInTheNextSplit`.

**Cost.** The first site by name bears the debt in a split. A take goes over the ledger's lines four more times.
