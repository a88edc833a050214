# An uncertain change of type undid its session's later deadline

**Found by** the test of all pairs of writes, which excused it.

**How it showed.** `SET` of a hash's key ended uncertain, and its app then saved `EXPIRE`. After the merge the key had the string, and no deadline.

**Cause.** A pinned deadline held only for siblings of its own type. The head cannot just outrank the string, whose island has already ended the members.

**Fix.** A value of another type takes that deadline, if it [may be the session's own](renewal-after-a-script-undid-a-delete.md) and has had none since the floor.

**Tests.** `TestNoWriteUndoesItsSessionsNextInAMerge` no longer excuses these pairs, and fails without the fix. `TestACollectionsDeadlineHoldsOnlyForItsOwnSessionsUncertainValue` requires that another app's value is spared.

**Cost.** Up to 27 bytes in a pin that has such a deadline.

**Left.** That test still excuses two sets of pairs. These options were weighed on paper, and none was built.

- An uncertain write that makes a collection beat a later increment of the missing key, which went to the history. The test no longer excuses that. Pinning that counter would also outrank the session's uncertain `SET`, on which it must count. The Go client and scripts do not tell the two apart.
- Sixteen pairs on a consumer group. Most end as if the two had run in their order, but the second had answered otherwise. A consumer also outlives a later `DELCONSUMER`. Pinning its row would leave the other island's deliveries with no consumer. Refusing the command would last for as long as a node is off, which is when consumers are removed.
