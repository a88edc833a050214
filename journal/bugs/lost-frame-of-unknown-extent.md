# A copy with one bad byte called itself whole, and served the value from before

**Found by** a model-run tester of the disk fixes (`test/cases/sessions/mended-copy-serves-old`). The fix in [all-keepers-damaged](all-keepers-damaged.md) had caused it; release 0.2.0 refuses.

**How it showed.** A keeper got a write by a merge, and lost power before its next ledger. With one bad byte in that write and only caches in reach, it logged that it was whole again and gave the older value.

**Cause.** Its target was the ledger, and all records before those that its files name. Nothing named a lost frame with the last records of an origin, which every merge by batches and every change of host leaves.

**Fix.** A log frame opens with a reminder of the earlier records that neither the saved ledger nor its own batches imply, tail entries too. So any good frame bounds all the bad ones before it.
Logs of earlier releases have no reminders, so damage in the newest counts as of unknown extent until this release has written a ledger.

**Not taken.** Waiting until no node is absent, after any lost frame. One dead cache would stop keepers that can mend each other, and a write that all had lost would go unnoticed.

**Tests.** `TestACopyKnowsWhatAnyLostFramesHeld` and `TestABadFrameInAnOldLogIsOfUnknownExtent` in `replica`.

**Cost.** A new kind of log entry in format 5. From a merge or a change of host to the next ledger, each frame has about 12 more bytes for each such origin. Otherwise none.
