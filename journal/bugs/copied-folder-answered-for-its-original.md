# An old copy of a folder answered for its original

**Found by** reading, and shown in the simulator.

**How it showed.** A folder with the only copy of a take was replaced by an old copy, and later put back. The stock ended at -8. In the same way, a copy that had never met two newcomers let their saved write be `NOT_SAVED`.

**Cause.** A node noticed that its folder was a copy, but kept the folder's identity. So no roll call missed the original.

**Fix.** A copy gets a new identity, in the same write of `meta` that ends the evidence. If it was made after a polite stop, it writes the original off at that turn, which any later run of the original outranks. So moving a folder needs no operator.

**What failed.** At first every such original held up settlements. `TestAStockCountsEachIDOnceThroughSplitsCrashesAndOldDisks` then could not take its last units, where 0.4.0 could. But a host's takes are all with its standby. So a host now marks its standby's folder in the directory before it asks for a grant, and one replaced original with no such mark holds up no stock.

**Tests.** `TestAFolderThatAnOldCopyHadReplacedTakesNoStockBelowZero`, `TestASavedTakeThatOldCopiesHadHiddenTakesNoStockBelowZero`, `TestACopiedFolderDoesNotAnswerForThoseThatItsOriginalTookIn`, `TestACopyOfAStoppedFolderLeavesNoDoubtUnlessTheOriginalHasRunSince`.

**Cost.** After a start on a copy of a running or crashed node's folder, unused IDs are `UNKNOWN` until `atoll forget --lost`. If it had been a standby, or is not the only one, restarted keepers' shares are locked too. The first take with a new standby waits for one sync.

**Refuted.** [Safe retries](../decisions/safe-retries.md) left a `NOT_SAVED` open for when the one disk with a newcomer's name is lost. An empty folder has since become a new one, so the answer is `UNKNOWN` (`TestAnEmptyFolderDoesNotAnswerForThoseThatTheOldOneTookIn`).

**Left: newcomers.** If that one original had hosted a standby that no other node has met, the stock opens without their takes. This is from reading.

**Left: disk snapshots.** In run 1 the power fails just before the take. In run 2 it fails after it, and the disks are rolled back. All running nodes have the same bytes, and run 1 must open the stock. Three `TestOpen…Snapshot…` tests show it.
