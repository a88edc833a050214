# `ATOLL.ONCE` counted twice on the cache that had answered `UNCERTAIN`

**Found by** a model-run tester of the core (`cases/whole-once-twice-on-cache-after-new-epoch`). 0.2.0 has it.

**How it showed.** A cache's write waited at its keeper for the next epoch. Both leaders of that epoch were killed when only its standby had the write. The host restarted, the retry ran, and the standby's return counted it again.

**Cause.** The cache's doubt says "in this epoch or a later one". A host lifted it if that first epoch had ended and only one node was absent, since one node can save nothing alone.
But it can be a later epoch's standby. That epoch's host has a doubt of its own for this, but only in memory.

**Fix.** An answer to a roll call gives the highest epoch number that its node followed before it started. If that is past the doubt's epoch, the doubt stands while any node is absent.

**Test.** `TestARetryWaitsForTheStandbyOfALaterEpoch`, which fails without the fix.

**Cost.** After a change of epoch and then any node's restart, such a retry stays `UNCERTAIN` until the absent node is back.

**Rejected.** Keeping the doubt whenever a node is absent. A retry would then never run after the loss of one keeper, which the manual promises.

**What is left.** A host that dies within the milliseconds before its new epoch number is on its disk, having already proposed the write.
