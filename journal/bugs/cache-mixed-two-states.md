# A cache's MGET showed half of an MSET

**Found by** two model-run testers, of reads and of clients. A third, of merges, found a cache that differed from its island.

**How it showed.** After a polite restart of a keeper, or a split, `MGET a b` on a cache gave the new `a` and the old `b`. A cache that had changed sides listed no loser beside a value that had beaten one.

**Cause.** A cache joins each key of an answer with the state that it last showed, so that no key goes back. With a keeper that lags, that lifts some keys and not others. The history still came from the keeper.

**Fix.** A read of several keys is marked as atomic. If the join would change any of its keys, it waits up to 1 s for a keeper that holds all that the cache has shown, and is then refused
(`finish` in `internal/cache/front.go`). A lifted key's history is unknown. Pipelined `GET`s share a fetch, but are not atomic.

**Tests.** `internal/cache/atomic_test.go`, and `TestOnlyAReadOfSeveralKeysAsksForOneState`.

**Cost.** While its keeper lacks such a value, that cache refuses `MGET` and `ATOLL.CONFLICTS` of that key. In a split that lasts until [it has given the value to its island](cache-differed-from-its-island.md).

**In `cases/`:** `whole-reads/half-mset-on-cache`, `whole-reads/cache-mget-half-mset`.
