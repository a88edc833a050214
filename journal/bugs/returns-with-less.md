# A node that restarted showed less than it had

**Found by** a model-run tester with a record of all requests (`test/cases/sessions/old-disk.py`, `test/cases/sessions/restarted-cache-goes-back.py`). The manual admitted both.

**How it showed.** A keeper saved and showed 9. Its folder was put back, or its log lost its end, and it started with only a cache in reach. It served 12. A cache that had saved 9 restarted in another island, and served 12 too.

**Cause.** An old disk looks like a crash, and a cache saved nothing of what it had shown.

**Fix.** A run now inherits a floor from the last one (`core/returns.go`, `cache/bequest.go`). A cache saves what it has shown, at most 2 s late. For a keeper, the nodes of its site note what was named when it left, and tell its next run the part that has since fallen due. The floor binds only the node's own apps, for which a plain `SET` still works. It ends when the records come, or when no known node is absent and nobody has them.

**Tests.** `TestAKeeperWithAnOldDiskShowsNothingOlderThanItDid`, `TestACacheThatRestartsInAnotherIslandShowsNothingOlderThanItDid` and `TestARestartedCacheServesOnceWhatItShowedIsGoneForGood`.

**Cost.** A busy cache writes `meta` every 2 s. A restart alone no longer frees a cache whose records are out of reach. A keeper with a sound disk refuses its own apps for a whole split, if it crashed under load over 2 s before and is the only keeper on its side: no peer can tell a write that it showed from one that it just missed.

**Options that lost.** Telling a keeper all that was named, due or not, would black out any site that loses its power and its link together. Holding its caches to the floor would too.

**Left.**

- A cache that crashes within 2 s of showing a value, and starts in another island. Closing that takes a sync before each answer.
- An old disk with no witness. A keeper that is put back to before a write has the same disk and gets the same packets as one that stopped before it.
- A read on another node with no token (`test/cases/sessions/reconnect-goes-back.py`, from which the restart was split off). That node gets the same packets whether the reader is the writer or a stranger, and whether or not a write is on its way. Only a round trip to the host for every read would do, which the 2 s of staleness exist to avoid.
