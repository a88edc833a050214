# A SET of an expired key erased a collection that the other side had renewed

**Found by** a model-run tester of the core.

**How it showed.** The south made a hash permanent. In the north it expired, and `SET NX` took the name. The string won, and no conflict listed a field. A collection of another type did the same.

**Cause.** A string named the expired records among the deleted ones, and rows that had expired were never conflicts.

**Fix.** A string keeps the two sets apart. Expired rows that a losing head still shows are conflicts.

**Test.** `TestExpiryAndFreeingKeepWhatALaterMergeNeeds`, and the case `core/set-on-expired-key-erases-renewed-collection`.

**Cost.** It needs feature level 2. Such rows keep their room until the floor passes them, as other expired rows do.
