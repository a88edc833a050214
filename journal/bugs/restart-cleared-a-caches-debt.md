# A restart made a cache serve a value that it was refusing as too old

**Found by** a model-run tester of the core (`test/cases/fresh-reads/restart-makes-cache-serve-old.py`).

**How it showed.** A cache had moved to a keeper that lacked an old write, and rightly refused the key. After a restart it gave the old value. A cache that was switched off for the move did the same.

**Cause.** Only keepers saved what was due, and no node saved which keepers it had been with.

**Fix.** Every node saves both (`encodeReturns` in `internal/core/returns.go`). Saving only a debt that had begun would have missed the cache that moves while it is off.
At a start everything is out of reach for a moment, which would move the debt's time and bar the keys set since. So each part of a debt keeps its own time.

**Test.** `TestARestartDoesNotClearTheDebtOfACacheThatChangesSides` in `sim`, in both orders.

**Cost.** While a known node is absent and the island writes, an idle cache writes `meta` every 2 s, as a busy one always did. `meta` has a new version.

**Left.** A cache that crashes forgets what fell due since its last save: 2 s of that in a split, and up to a minute in a whole mesh.

That was [fixed later](crash-forgot-a-debt.md).
