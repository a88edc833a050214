# A cache that had changed sides called a history empty

**Found by** a model-run tester of the core (`test/cases/merges/moved-cache-calls-history-empty`).

**How it showed.** A cache listed a loser, and moved to keepers that had been away since before that conflict. It refused the key's history, as it should. After a `SET` of the key it gave an empty list.

**Cause.** A key that has been set since is free of the cache's debt. That is true of its value, but its losers may be among the records that it owes.

**Fix.** While a cache has a debt, it calls every history unknown.

**Test.** `TestACacheThatChangesSidesDoesNotCallAHistoryEmpty`, which fails without the fix. In my first script the cache became its island's keeper, and so had the history itself.

**Cost.** Until the heal, `ATOLL.CONFLICTS` gets `STALE` there, and `ATOLL.GET` gives nil for the count.
