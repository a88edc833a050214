# In a merge, XREAD gave nil for its connection's own entry

**How it showed.** Two sites on 2 Mbit/s merged a backlog. An app added an entry and read on the same connection, and got nil for about 7 s.

**Cause.** The entry had no place in the readers' order until the backlog had come. A read that stopped before it did not say so.

**Fix.** Most such entries now have a place at once, and a read that stops before any other gets `STALE`. See [the decision](../decisions/stream-readers.md).

**Test.** The followers of `TestStreamsLoseNoReaderThroughCutMerges`, and the case `streams/xread-misses-own-entry-in-a-merge`.
