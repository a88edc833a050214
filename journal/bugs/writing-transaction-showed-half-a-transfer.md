# A transaction that wrote its keys showed half of a transfer

**Found by** a model-run tester of the core. After a split had cut a merge short, `GETEX`, `GETDEL` or `INCRBY` of both keys in one transaction gave 105 units of 100.

**Cause.** Only plain reads were judged, though those writes also give the value.

**Fix.** Every op that gives or tests a value is judged. In a running merge it has fetched its key, so it is refused only if a split holds the other half back.

My first fix also refused a plain transfer for the whole split, and missed a key that had been copied. A tester found both. A transaction that only counts then went on, but [its totals were out of step](totals-show-half-a-transfer.md), so it is judged again.

**Test.** `TestATransactionThatWritesShowsNoHalfOfATransfer`. **Cost.** Such a transaction gets `TRYAGAIN` until the heal, or until the key that is ahead has been set.

**In `cases/`:** `core/transaction-that-writes-shows-half-a-transfer`.
