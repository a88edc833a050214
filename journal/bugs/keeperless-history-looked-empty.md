# An island with no keeper said that a key had no losers

**Found by** a model-run tester of merges.

**How it showed.** Two caches were cut off. After a `SET` there, `ATOLL.CONFLICTS` gave an empty list for a key that had a loser.

**Cause.** Such an island serves the keys that it has written. That is right for the value, but the history came from a store that began empty.

**Fix.** An answer can now say that a history is unknown. `ATOLL.CONFLICTS` is refused, and `ATOLL.GET` gives the value and version with nil for the count. The Go client gives -1, and HTTP leaves the field out.

**Tests.** `TestThreeCachesCutOffKnowOnlyWhatTheyWrite` and `TestAnUnknownHistoryIsNotCalledEmpty`.

**In `cases/`:** `merges/no-keeper-says-no-conflicts`.
