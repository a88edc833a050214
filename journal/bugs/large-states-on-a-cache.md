# A cache refused for good what a keeper answered

**Found by** a model-run tester of clients.

**How it showed.** `EXISTS` of keys whose values total over 2 MiB got `STALE` on a cache, at every try.

**Cause.** A cache fetches whole states, to remember what it has shown, and an answer holds 2 MiB of them. The same limit met an `MGET` of keys with large live losers, the answer to an `ATOLL.FILL`, and a `DEL` or `MSET` that had to carry what the cache had shown to a keeper that had not yet said what it holds.

**Fix.** Where states do not fit, the cache uses its floor in their place. The keeper sends a bare answer, and every later source must hold all that this one had seen. A write takes the floor along likewise. An `MGET` whose values really are over 2 MiB gets `ERR`, since no retry can help.

**Tests.** `TestACacheCountsKeysWhoseValuesItCouldNotFetch` and `TestAWriteThatCannotCarryItsKeysStatesIsNotRefused`.

**Cost.** After such an answer, a cache that moves to a lagging keeper waits for it.

**In `cases/`:** `commands-run/exists-refused-on-cache`.
