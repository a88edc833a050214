# A token from before a recovery was told to try again for ever

**Found by** a model-run tester of operator tools (`test/cases/sessions/token-from-before-recover`).

**How it showed.** After `atoll recover`, a session with an older token got `STALE` or `TRYAGAIN` for every command.

**Cause.** The token named lost records, and a node could not tell those from records that it had yet to get.

**Fix.** A recovery leaves a record, which every later token names. A refusal becomes a final `ERR` if the token lacks that record, and names others that nobody in the island has.

**Tests.** `TestOnlyATokenFromBeforeARecoveryCountsAsLost` in `sim`, and `TestATokenOfLostWritesGetsAFinalError` in `server`.

**Cost.** A token from a site that has been cut off since before the recovery gets that error too, until the merge.

**Rejected.** Taking the lost records out of the token. The session would go backwards with no word, and the Go client would join them back in.

**Left.** A session that read after the recovery, and still names lost writes from an open connection to a cache, gets `STALE` on other nodes.
