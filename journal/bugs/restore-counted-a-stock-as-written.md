# A restore counted a stock that it left alone as written

**Found by** a model-run tester of the operator's tools.

**How it showed.** A counter became a stock after its backup. `restore --overwrite` rightly left it, but said "Wrote 1 key".

**Cause.** `replace` dropped the counts of its parts.

**Fix.** It adds them up.

**Test.** `TestAnOverwriteCountsAStockAsKept`, and the case `restore/overwrite-claims-to-replace-a-stock`.

**Cost.** None.
