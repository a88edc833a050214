# A restart turned a debt into a merge's backlog

**Found by** a model-run tester that checked a record against every promise. The manual, the checker and the simulator had excused it.

**How it showed.** A write fell due at a cache, or at a keeper with a full disk. The node restarted on the other side of a split. After the heal it served the older value for 12 s.

**Cause.** Only a keeper with a working disk saves its debt. Without that, the write looked like one that the other side had saved in the split.

**Fix.** A node no longer needs to remember. Records that come with a node which it has not met in this run may be older than the run, so no read may miss them (`internal/fresh/excuse.go`).
The other side's host can clear them: it notes what was due when each node left, and tells one that returns with a new boot what its island has ordered since (`internal/fresh/alibi.go`).
The saved debt stays, since it also keeps a keeper that owes from becoming host. The excuse is gone from the checker and the simulator.

**Tests.** `TestARestartOnTheOtherSideClearsNoDebt`, and the stricter judge on every storm.

**Cost.** A restarted node refuses reads until the merge is done, if the other side's host did not see it leave, or has merged with a third island since. Writes go on.

**Failed on the way.**
- With no word from the other side, every node that restarted in a split refused for the whole merge. `TestANodeThatStartedInASplitServesThroughTheMerge` caught that.
- Dating an origin by its birth does not work, since spare origins are used again.
- Excusing only a node that has seen the whole mesh would let one dead node stop reads in every merge.
- The first versions of three scripts passed without the fix: their key already had its new value before the split.

**Still open.** The old write may come second-hand: a node that this run has met takes it from one that it has not, which is gone again by the merge. That is noticed only if
the absent node hosted one of the other side's last six epochs, or the debt was saved.

**In `cases/`:** `fresh-reads/restarted-cache`, `fresh-reads/keeper-debt`.

The second-hand write was [fixed later](crash-forgot-a-debt.md).
