# A recovered mesh took absent writes for lost ones

**Found by** a model-run tester of the operator's tools. All three need an `atoll recover` at some earlier time.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `sessions/recovered-mesh-cache-drops-own-write` | A cache saved 9 in an island with no keeper, changed sides, and gave the same connection the older 12 | At its first sight of a recovery's mark it wrote off all that it had shown and the island lacked | No recovery loses what is only on caches' disks. While the node has shown such records and any node is absent, it writes off nothing |
| `sessions/recovered-mesh-calls-good-token-lost` | A good token got the final `ERR session token names lost writes` in a split | A token that names no recovery counted as older than it. An island with no keeper gives such tokens at any time | The origins of such islands share their first 12 bits, and their records never count as lost |
| `sessions/second-recovery-calls-good-token-lost` | The same error, after two recoveries | A node expected every mark that it had ever seen, and the second wipe had lost the first | It expects those that the host held at the latest one |

**Tests.** `TestARecoveryWritesOffNothingThatAnIslandWithNoKeeperSaved`, `TestATokenOfAnIslandWithNoKeeperIsNotLost` and `TestATokenFromAfterASecondRecoveryIsNotLost` each fail without the fix.
My first form of the first passed without it: a cache that may become a keeper holds the write itself, so the script now pins the roles.

**Cost.** A token that names only an island with no keeper gets `STALE`, and not the final error, if those writes are really lost. So does one other token in 4,096.

**Rejected.** Writing off only while no node is absent. In a large mesh some node always is, so its caches would refuse for good.
