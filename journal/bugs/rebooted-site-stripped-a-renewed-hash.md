# A rebooted site stripped a renewed hash

**Found by** a model-run tester of storage.

**How it showed.** A site rebooted while cut off, and a hash expired there. The other side had renewed it. After the merge it had only the fields that were set since, and the rest were conflicts.

**Cause.** An end that may be early made conflicts of the rows by no longer naming them, so the host ended them at once.

**Fix.** The head names them as expired and as lapsed. They are listed at once, but wait for the floor, so a renewal brings them back.

**Test.** `TestExpiryAndFreeingKeepWhatALaterMergeNeeds`, and the case `storage/rebooted-site-strips-a-renewed-hash`.

**Cost.** It needs feature level 2. Such rows stay in memory while a node is away, as other expired rows do.
