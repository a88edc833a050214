# Retiring nodes by the manual lost writes

**Found by** a model-run tester of the operator's tools, in two ways. A copied folder was started with `--copy-of`; `atoll status --wait` succeeded after 0.5 s, the node was
retired, and 40,001 saved keys left with it. And a site's three keepers were retired in turn, faster than the caches could copy the store. Every step exited with 0.

**Cause.** The wait took an empty list of merges as proof, but a peer lists a merge only once it has begun to fetch. `forget` asked nothing about copies, and no warning covered a single one.

**Fix.**
- The status says whether the host and its standby both have a whole copy with all that this node holds. That is the test by which a keeper already gave up its copy. `--wait` needs it.
- A stopping node advertises whether its island has all its writes. `forget` refuses a node that stopped without that, and any node while the island has under two copies that have caught up.
  `--lost` overrides both, for a folder that is gone.
- `one_copy` is a new warning, and the manual waits before the stop.

A node still exits within 5 s of SIGTERM, with status 0, whatever it holds: the last node of any mesh stops that way. It logs a warning.

**Tests.** `TestANodeIsUnsettledUntilTheLeadersHaveItsWrites` and `TestANodeThatStopsInMidMergeIsNotForgotten` in the simulator, and `TestForgetRefusesAFolderThatMayHaveTheLastCopy`.

**Cost.** `--wait` takes as long as the merge. A node that was stopped during an election, or after both leaders, counts as holding writes of its own, and must be started once more or written off.

**In `cases/`:** `saved-writes/retire-keepers-loses-all`, `saved-writes/retired-copy-loses-writes`.
