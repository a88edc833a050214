# A repeat under an ID gave an error for its `PUBLISH`

**How it showed.** A transaction with a `PUBLISH` was repeated under `ATOLL.ONCE`. Its writes gave their first answers, and the `PUBLISH` gave `ERR not sent`. Clients raise that for the whole transaction, though it was saved.

**Cause.** A message goes at most once, and after its transaction is saved. So the ID's note, which is saved with the writes, cannot have its count.

**Fix.** It gives 0, the number of subscribers that this attempt has reached. Saving the first count would take a second write for each such transaction, and a first attempt that ended uncertain has none.

**Test.** `TestOnlyATransactionThatHasJustRunPublishes`.
