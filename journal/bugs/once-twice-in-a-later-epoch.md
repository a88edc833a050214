# `ATOLL.ONCE` counted twice on the cache that had answered `UNCERTAIN`

**Found by** a model-run tester of the core (`test/cases/count-once/once-twice-on-cache-after-new-epoch`). 0.2.0 has it.

**How it showed.** A cache's write waited at its keeper for the next epoch. Both leaders of that epoch were killed when only its standby had the write. The host restarted, the retry ran, and the standby's return counted it again.

**Cause.** The cache's doubt says "in this epoch or a later one". A host lifted it if that first epoch had ended and only one node was absent, since one node can save nothing alone.
But it can be a later epoch's standby. That epoch's host has a doubt of its own for this, but only in memory.

**Fix.** An answer to a roll call gives the highest epoch number that its node followed before it started. If that is past the doubt's epoch, the doubt stands while any node is absent.

**Test.** `TestARetryWaitsForTheStandbyOfALaterEpoch`, which fails without the fix.

**Cost.** After a change of epoch and then any node's restart, such a retry stays `UNCERTAIN` until the absent node is back.

**Rejected.** Keeping the doubt whenever a node is absent. A retry would then never run after the loss of one keeper, which the manual promises.

**Left then.** A host that dies before its new epoch is on its disk, having already proposed the write. With its small files slowed by 200 ms, the retry counted twice in the simulator.

**Closed since.** A host now runs no request with an ID until its disk names its epoch (`Host.Forgetful`). Other requesters' writes pass it. The roll also compares whole epochs, since two can share a number.
`TestARetryCountsOnceIfItsHostWasSlowToSaveItsEpoch` fails without the wait. The first such writes of an epoch wait for one write of `meta`, which starts at the opening.
Holding all writes for it would have been simpler, and would slow every failover on a busy disk.
