# A backup, or an `MGET`, had half an `MSET` after a split cut a merge

**Found by** a model-run tester of the fixes to merges: `test/cases/backups/backup-has-half-mset`. The `MGET` was [left open](mget-torn-in-a-merge-or-split.md) by those fixes.

**How it showed.** A failed `SET NX` brought over one key of the other side's `MSET`, and that side dropped off again. A backup had the one key. After a compare-and-set of that key, `MGET` gave its result beside the old half too.

**Cause.** A snapshot was not checked for tears. `MGET` was, but by the write that had set a value, and a compare-and-set replaces that. Nor could a node tell half of an `MSET` from a `SET` that had come alone.

**Fix.** A value names its tie: the write of several keys that it rests on (`internal/record/tie.go`). An increment or a condition keeps the tie, and a plain `SET` ends it unless [its host has all of that write](partial-log-tore-a-read.md#a-set-after-an-mset). It is part of the state, so it reaches third sites and outlasts restarts.
A copy that lacks a value's tie has part of a write. `MGET` goes by that, in place of its guess. A snapshot marks such keys, and `backup` and `export` name them and fail. With `--as-is` they save them and warn, so a cut-off site can always take a backup.

**Tests.** `TestNoReadOrSnapshotPassesOffPartOfAWrite`, on keepers and caches of both sides, and `TestPartOfAWriteIsSavedOnlyOnRequest`.

**Cost.** Each key of an `MSET` takes 3 bytes more in a log or a message, and none in memory. A later compare-and-set or increment of it takes 3 to 9 more in both. Disk format 5 has the field.
A backup in such a split needs the flag, even if all keys of the write happen to have come. An `MSET` that an earlier release saved has no tie. `MGET` no longer refuses a key that was set alone.

**Rejected.**
- Bringing the whole write along. Its other keys may rest on later writes of several keys, with no bound.
- Refusing writes that build on such a value. The main site could not count on its own keys until the far one had merged.
- Backing up the key's earlier value. That drops the increments that the site has saved on it since, and an export would be stale.
- Saving the value only as a conflict. The key would be missing, which is no state that existed either, and half of a `DEL` would remain.
