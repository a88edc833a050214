# Damage stopped a running node, or passed for a tear

**Found by** model-run testers of disks, and by reading the code. It is row 1.6.

**A history past mending stopped its node.** [Only a start](history-read-error.md) could fetch another copy. A keeper beside two whole ones now gives up its copy, as an outgrown one does, and fetches another as it runs.
The test is `TestAKeeperWhoseHistoryIsPastMendingFetchesAnotherCopyAsItRuns`. With fewer beside it, or if the file was cut short, it still stops, and its next start mends it.

**A value with the filler in it hid damage.** A bad last frame counts as torn if a piece of it ends in filler, and a value can hold those bytes. A confirmed write could then go unreported.
Such a frame is now confirmed only once its seal is synced, which costs it a second sync. The test is `TestFillerInAValueDoesNotMakeDamagePassForATear`.

**Not reached.** A bare frame that was never sealed, is shown after a crash, and rots before the ledger names it. And the last log of a format before 8.
