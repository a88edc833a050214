# Expired members became conflicts with no split

**Found by** a model-run tester of storage.

**How it showed.** A hash expired. Its name got `INCR`, `DEL` and `SADD`, and the old fields were then conflicts.

**Cause.** An increment did not pass the head's expired records on, so the set took their rows for losers.

**Fix.** Every write that leaves a string passes them on, in `passOn`.

**Test.** `TestExpiryAndFreeingKeepWhatALaterMergeNeeds`, and the case `storage/expired-members-become-conflicts`.

**Cost.** It needs feature level 2.
