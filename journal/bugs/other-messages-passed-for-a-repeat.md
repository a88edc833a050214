# A transaction with other messages passed for a repeat

**Found by** a model-run reader of the code.

**How it showed.** An `ATOLL.EXEC` that reused an `ATOLL.ONCE` ID, with the same writes and another `PUBLISH`, got the first answer. It should get `ERR`.

**Cause.** An ID's digest covered only the ops, and a message is none.

**Fix.** At feature level 2 a digest of the messages follows. Below it, a node sends the digest of 0.4.0, since such a host compares whole digests. A short digest matches any messages, so a retry across an upgrade is still a repeat, and two islands' runs of it count once.

**Test.** `TestAnIDKnowsItsTransactionByItsMessagesToo` failed in six ways without it, and goes through an upgrade.

**Cost.** One more byte for each ID, or six if it publishes.
