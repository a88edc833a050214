# IDs alone made a store of one key full

**Found by** a model-run tester of the store's limit (`test/cases/limits/ids-fill-empty-store`).

**How it showed.** On keepers of 350 MB, 304,000 increments of one counter under IDs made the island refuse every new key for ten minutes. No delete could help.

**Cause.** IDs counted towards the store's limit, but were themselves held only to a fixed 96 MiB.

**Fix.** Each has its own limit. IDs no longer count as keys, and may take no more than the keys may. So they cannot run a small keeper out of memory either.

**Test.** `TestIDsHaveALimitOfTheirOwn` in `sim`.

**Cost.** An island whose limit is under 96 MiB remembers fewer IDs, and answers `TRYAGAIN` for new ones sooner.

**Left open, and [since fixed](full-islands-ran-out-of-memory.md).** A model-run tester of this fix merged two islands that had each filled both limits, on keepers of 350 MB, and they ran out of memory (`test/cases/limits/two-islands-with-ids-out-of-memory.py`). They did before the fix too.
The room for merges does not count the IDs. Taking it from them would leave such a mesh about 120 IDs a second, so that was not tried.
