# In a half-upgraded mesh, the Go client called a saved transaction rejected

**Found by** a model-run tester of the fixes to clients, under plain load with a split. It came with transactions that publish, so 0.4.0 does not have it.

**How it showed.** An upgraded node saved a transaction with a `PUBLISH`, and its reply was lost. The client asked a 0.4.0 node for the answer, which refuses such a transaction. The app got `ErrRejected`.

**Cause.** The client knew only a list of errors that say nothing of an earlier attempt.

**Fix.** A transaction that ran has its errors among its replies. So after a doubt, no error for the whole of one is taken for its answer, and the call ends as uncertain.

**Test.** `TestAnotherReleasesRefusalOfASavedTransactionIsNotItsAnswer`, and the case `clients/go-saved-transaction-is-rejected-by-old-node`.

**Cost.** A transaction that is in doubt, and that can never run, takes up to 8 s longer to fail.
