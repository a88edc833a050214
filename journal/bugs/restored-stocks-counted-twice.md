# A restored stock counted twice

**Found by** a model-run tester of the operator's tools (`ops/one-restore-doubles-stocks-in-a-split`, `ops/keeper-that-returns-after-recover-doubles-stocks`).

**How it showed.** A stock of 10 read 20, and granted 20, in two ways. A split fell in a restore, which sent its uncertain commands again. Or a keeper returned after `recover` and a restore.

**Cause.** A restore makes a stock if its key has none in that island. The units were an ordinary supply, and supplies add up.

| Option | Verdict |
|---|---|
| Send the commands under IDs | Mends only the first way, and only for ten minutes. Not built. |
| Put the ledger in the backup | Exact, but no help to backups that exist. Not built. |
| Give a restored stock a lesser base | The original would win, and the takes from the restored one would be forgotten. Not built. |
| Record when and how each stock began | Chosen. |

**Fix** (`record/stock_founding.go`, from feature level 2). The join voids a restore's units if the stock has an earlier beginning. All takes and later supplies still count. That is the result of running the commands in their order in one island.

The join cannot stop both islands from giving the units out before they meet. So a restore marks a repeated command, and its units are locked until a host has met every known node.

**Tests.** `TestARestoredStockCountsOnlyIfItsKeyHadNoneInAnyIsland`, `TestARepeatedRestoreOfAStockIsLockedUntilAllNodesHaveMet` and `TestOnlyTheFirstRestoreOfAStockCounts`.

**Cost.** One more tally for each stock, and that lock. A node of release 0.4.0 refuses the mark, so such a restore stops there.

**Left.** An operator's two restores in two islands, or a lost keeper's takes since the backup, can still give out too much. The total then shows it.
