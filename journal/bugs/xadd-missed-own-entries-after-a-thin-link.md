# XADD missed its own entries after a thin link had failed

**Found by** a model-run tester of the fix for missing rows. `MAXLEN 2` left four entries, and `3000-*` was saved after `5000-*`.

**Cause.** Every `XADD` was taken to depend on no entry that its node had shown.

**Fix.** That now holds only for one with no time and no exact trim.

**Test.** `TestOnlyAPlainXaddMayMissEntriesThatWereShown`. **Cost.** The others get `TRYAGAIN` until the link is back.

**In `cases/`:** `mesh/xadd-misses-own-entries-after-thin-link-fails`.
