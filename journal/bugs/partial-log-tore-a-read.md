# A node with no whole copy brought the end of a log, and `MGET` read across the gap

**Found by** a model-run tester of the operator's tools, in random runs: `test/cases/whole-reads/small-standby-brings-half-mset`.

**How it showed.** A node that was too small for the store stood by for a while in a split, and then went over to the other side. There `MGET` gave a later `SET` of one key beside the other's value from before an `MSET` of both.

**Cause.** That side took the node's few records. Nobody had named the ones before them, and only named records or the present epoch's gaps counted as holes.

**Fix.** Any gap that opens in a copy which has caught up is a hole (`Lease.Showing`). Gaps that it had before are not, since a recovery leaves such for ever.

**Test.** `TestAGapThatNobodyNamesTearsAReadInASplit`.

**Cost.** A third site that merges with one whose merge was cut takes on that gap. Until the rest comes, it refuses to read a key that was written in the cut merge together with an older one.

## A `SET` after an `MSET`

The same pair showed after a split had cut a merge (`test/cases/whole-reads/cut-set-passes-its-mset`), since a plain `SET` ended its key's [tie](backup-in-a-cut-merge.md).
It now keeps the tie if its host has that write. An island that has only part still frees a key by setting it. The test is `TestASetShowsBesideNoValueFromBeforeItsKeysMSET`.

**Cost.** A key that was ever in an `MSET`, as imported keys are, keeps a tie: up to about 10 bytes in memory and in each write. That was not measured at full size. More backups in a cut merge need `--as-is`.

## The pairs that were left

The tester's random runs still gave such pairs. A build that logged each key's tie traced all 187 of them, in 12 runs, to one kind.
The writer's node had changed sides after its `MSET`, and its next plain `SET` was ordered by a host that lacked that `MSET`. No reader saw a value of the `MSET` beside an older one, and the writer's own node never gave the pair.

That state did exist: it is the new island's, with a write of its own on top. Any other app's `SET` there gives the same, and the manual names it as the way to free a key.
The tester's checker asks that a session's writes to different keys appear in order across a split, which nothing promises. The manual now says so.

**Rejected.** Keeping the tie there too. The key would then be refused with others, and fail backups, until the heal, however often it was set. An earlier write to a third key would still be missing.
