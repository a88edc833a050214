# A member's counts after an expiry did not add up

**Found by** a model-run tester of collections.

**How it showed.** A hash expired on both sides of a split, and both counted one field from nothing. If only one had had that field, 20 and 5 merged as 20.

**Cause.** That side counted in a new era of the row, and the other in the first.

**Fix.** Rows add up their [windows](../decisions/windows.md) as keys do.

**Test.** A story of `TestExpiryAndFreeingKeepWhatALaterMergeNeeds`, and the case `types/members-counts-after-one-expiry-do-not-add-up`.

**Cost.** As for [a key](counts-after-two-expiries-did-not-add-up.md).
