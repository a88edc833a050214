# After a restart, an island with no keeper refused the keys that it had written

**Found by** a model-run tester of freshness: `test/cases/saved-writes/keeperless-island-forgets-its-keys`. Two stray caches saved a key, restarted together, and refused to read it.

**Cause.** Which records such an island has written was known only from its last opening, in memory.

**Fix.** `meta` keeps that part of the last opening followed, and a node reports it until it follows another. A whole epoch clears it. A damaged copy drops it, since it may have lost a key's last value.

**Test.** `TestAnIslandWithNoKeeperKnowsItsKeysAfterARestart` fails without the fix. It also checks that the key is not served from the old copy once the pair has been back with the keepers.

**Cost.** The node's saved state has version 4. Earlier versions still open.
