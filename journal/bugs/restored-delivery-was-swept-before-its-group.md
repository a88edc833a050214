# A restored delivery was swept away before its group came

**Found by** `TestAStreamThatLostToAnotherTypeIsRestored`, now and then.

**How it showed.** A lost stream's rows were restored one by one, and its group came back with no pending entry.

**Cause.** The host removes the rows of a missing group. Since a read keeps the base of a group's row, that row has an earlier version than its deliveries, and is restored after them.

**Fix.** The host leaves them if the group's row went with an earlier stream, and not by a `DESTROY`.

**Test.** `TestADeliveryThatIsRestoredBeforeItsGroupStays`.

**Cost.** None.
