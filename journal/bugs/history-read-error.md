# One failed read of the history ended the process

**Found by** a model-run tester of disks (`test/cases/disks/history-read-error-exits`).

**How it showed.** One `ATOLL.CONFLICTS` met bad bytes that were right again a moment later. The host exited, with no handover.

**Cause.** Any failed read marked the file as rotten for good, and only a start could mend it.

**Fix.** The node reads the block again off its loop. If it is still bad, it rewrites the bytes from the file's [parity](all-checkpoints-damaged.md). Only after five failed tries does it stop as before.

**Not taken.** Giving up the copy and fetching another while running. A mesh of two can never do that, and with bad blocks on every keeper none could fetch one.

**Tests.** `TestRotInOldHistoryIsNeitherServedNorSent` in `replica`, and `TestOneRunOfBadBytesInTheHistoryIsRewritten` in `disk`.

**Still open.** Damage past the parity still stops the node. A restart mends it from peers.
