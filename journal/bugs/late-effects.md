# Which late effects of an uncertain write are wrong

Two entries had left ways in which an uncertain write takes effect late ([a lock](delete-after-doubt.md), [dropped tails](dropped-tail-came-back.md)).
The guarantees allow that: it takes effect once or not at all, perhaps much later, and two islands do not coordinate. They do not allow it to undo a saved write where there was only one island.

| Case | Verdict |
|---|---|
| Over 16 standbys are away, each with a dropped tail | **Wrong, and fixed.** There is one island throughout. The oldest entry left the list, and its compare-and-set undid a saved increment |
| Another island has heard of the tail | That island may have saved it and answered its app. To discard it would lose a saved write |
| Host and standby were both away | They are another island, which may have saved it. Nothing on their disks says that the host dropped it |
| A conditional delete finds no lock, and the uncertain `SET NX` takes it at the merge | The delete wrote nothing, so nothing is replaced. The answers fit one order: the delete, then the `SET` |

The second and third verdicts are by reading.

**Fix.** The list has no limit. An entry goes when its standby returns, so the list is about as long as the absent standbys are many, at some tens of bytes each.
The entry of a retired node stays, since such a node may still come back.

**Why the conditional delete stays as it is.** It could leave a marker, as a plain `DEL` does after a doubt. But the `SET NX` may have failed over there, because another app held the lock. The marker would free that app's lock, which is what the condition is there to prevent.

**Tests.** `TestAnIslandRemembersTheTailOfEveryStandbyThatIsAway` loses 18 standbys, and fails with the limit. `TestAFailedDeleteLeavesTheOtherIslandsLockToItsHolder` has both holders, and the repeated delete.
