# A renewed field's count lost to the one that followed its expiry

**Found by** a model-run tester of collections, with a sliding limiter and a plain split.

**How it showed.** The north added 20 to a field of 100, and renewed its hash. In the south that expired, and an app added 5. The merge gave 5, with 120 as a conflict. A string gave 125.

**Cause.** A [string's renewal](renewed-counter-lost-to-a-new-count.md) is found among its own timers. A row has none, since they are its head's. If the north had not written the field, the south's write had replaced its only copy too.

**Fix.** The new count keeps the expired one, [dormant](../decisions/dormant-counts.md). It counts once a renewal has brought its record back, and so does the other side's count in that era. A shelf whose count is in the total is no conflict.

**Test.** `TestARenewedCountIsWholeBesideOneThatHasBegunSince`, and the case `types/renewed-fields-count-is-replaced`. The first story of `TestAWriteAfterAnExpiryLeavesARenewedMemberAsAConflict` now requires the sum.

**Cost.** It needs feature level 2. A row that was counted anew has 45 bytes instead of 34, and 49 while a node is away. A merge that brings such a collection back judges each of its members again.
