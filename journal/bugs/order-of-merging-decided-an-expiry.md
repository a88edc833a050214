# The order of merging decided an expiry

**Found by** a model-run tester of the fixes to merging.

**How it showed.** One site gave a hash a deadline. A second edited it before that passed, and a third after. The hash ended or became permanent, by which of them met first.

**Cause.** An early end began a new era, so the last edit no longer folded with it, and passed for a renewal.

**Fix.** An early end keeps its base, since the head now names the lapsed rows. If an edit makes it end again at that deadline, that end is early too.

**Test.** `TestExpiryAndFreeingKeepWhatALaterMergeNeeds`, and the case `types/order-of-merging-decides-an-expiry`.

**Cost.** It needs feature level 2.
