# In a merge, a read went back on what a script had shown

**Found by** a model-run tester of the fixes to merging. 0.4.0 has it too.

**How it showed.** The host's side had changed a field in the split. In the merge, an app of the other side got the new value from a script, or from a transaction. Its next `HGET` gave the old one, until the merge ended.

**Cause.** Those commands run at the host, on its rows. A string that is read so is logged, and so reaches the app's node. The rows of a collection are not, and that node's copy went on serving its own, as a merge allows.

**Fix.** As a keeper answers such a request, it notes the collections that records which only the host has may have changed. It refuses reads of their members, for its own apps and its caches', until it has those records.

**Not chosen.** Logging the rows that were shown cannot cover a member that was shown to be absent, since the host does not know which ones the app's node still has.

**Test.** `TestAFieldThatTheHostHasShownInAMergeDoesNotGoBack`, and the case `record/read-goes-back-after-a-script-in-a-merge`.

**Cost.** In a merge, plain reads of a collection that the host's side has changed get `STALE` on a node whose app has just used it in a script or a transaction. A read of members checks one more flag.

**Left,** by reading. The note is in memory, so a crash forgets it, and a cache that changes keepers leaves it behind. A keeper learns what the host holds from its proofs, so it misses rows that the host got in the last 100 ms. A stream is not noted, since its readers must go on.
