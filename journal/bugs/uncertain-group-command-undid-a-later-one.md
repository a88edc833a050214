# An uncertain command on a consumer group undid its session's later one

**Found by** the test of all pairs of writes across a split.

**How it showed.** An uncertain `XGROUP DESTROY` or `SETID` beat its session's later `XREADGROUP`. An uncertain claim that ran late beat the next claim.

**Cause.** A read keeps the base of its group's row. And a delivery had the host's time, which may be 0.6 s past its request's ceiling.

**Fix.** After a doubt, a read or claim [pins](../decisions/pins.md) that row. A command on a stream runs at no later time than its ceiling.

**Tests.** `TestNoWriteUndoesItsSessionsNextInAMerge` excepted the first kind, and no longer does. `TestAnUncertainClaimLosesToItsSessionsNext` and `TestAGroupsReadAfterADoubtUndoesNoOtherAppsCommand` are new.

**Cost.** About 25 bytes in the group's row, and 12 in the requests of a node that has doubted the stream.

**Left,** since [other promises](../decisions/groups-in-a-merge.md) ask for it. An uncertain `XACK` still counts after a later claim, as either side's must. A `DELCONSUMER` spares what an uncertain read has delivered, or that entry would never be handed out.

**Since then,** a delivery and a `DELCONSUMER` [pin](../decisions/lives.md#pins) their rows, and the test excepts no pair. An entry that the uncertain read has handed out stays pending, so it can still be claimed.
