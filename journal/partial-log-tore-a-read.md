# A node with no whole copy brought the end of a log, and `MGET` read across the gap (partly open)

**Found by** a model-run tester of the operator's tools, in random runs: `cases/operator-small-standby-brings-half-mset`.

**How it showed.** A node that was too small for the store stood by for a while in a split, and then went over to the other side. There `MGET` gave a later `SET` of one key beside the other's value from before an `MSET` of both.

**Cause.** That side took the node's few records. Nobody had named the ones before them, and only named records or the present epoch's gaps counted as holes.

**Fix.** Any gap that opens in a copy which has caught up is a hole (`Lease.Showing`). Gaps that it had before are not, since a recovery leaves such for ever.

**Test.** `TestAGapThatNobodyNamesTearsAReadInASplit`.

**Cost.** A third site that merges with one whose merge was cut takes on that gap. Until the rest comes, it refuses to read a key that was written in the cut merge together with an older one.

**Still open.** A plain `SET` that followed an `MSET` of its key can show beside the other key's older value in three cases: a split has cut a merge, the keeper has restarted since the gap opened, or the `SET` is in a new log.
No value of the `MSET` shows then, but the pair never existed. A `SET` could keep its key's [tie](backup-in-a-cut-merge.md) if its host has that record. Every key that was ever in an `MSET` would then carry one for good, so that was not built.
