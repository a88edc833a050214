# Three leads on conflicts and deleted members

**Found by** model-run testers, who left no script for them.

- **`ATOLL.CONFLICTS` on a stream lists rows such as `run …` and `tail`.** It does, and `atoll conflicts restore-stream` needs them. The page on conflicts now says so.
- **A cache that changed sides gave false conflicts.** In the simulator a cache wrote five keys on one side, moved, and replaced or removed each. Only the `DEL` of a hash left a conflict: the field from the first side, which the second had never had. That is the rule for an unseen edit. Other faults were not tried.
- **With half the nodes on 0.4.0, a deleted member came back once.** It was not repeated. The two releases [read the same members](old-and-new-nodes-listed-different-conflicts.md) from the same records. But a host of 0.4.0 [brings removed members back in a merge](removed-member-returned-in-a-merge.md), which may explain it.
