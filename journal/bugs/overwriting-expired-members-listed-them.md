# Overwriting many expired members listed their old values

**How it showed.** One command replaced over 1 MiB of a hash's fields just after the hash had expired, or while a node that had it was away. The old values past that MiB became conflicts, with no split at all.

**Cause.** An expired cell stays in its row until nobody can renew it. An entry has its row's whole state, so it repeated those values, and a batch holds 2 MiB.

**Fix.** An entry names such a cell without its value, if that has over 128 bytes. The join takes the copy of a dot that has the value. A node has only the bare cell if it lacks an earlier record, and that record or a parcel then brings the value. Until then the cell neither shows nor is listed, like any row that has yet to come. The limit, and the eviction to the history, are gone.

| Also considered | Why not |
|---|---|
| Wait until the life is dropped | A second or two after each expiry of a large hash, and for the whole absence of a node. |
| Archive the values, and list them only after a renewal | The head forgets the renewal when it drops the life. And a renewed member could never show again. |
| An entry that says "keep these dots" | A store that lacks the cell would take it for replaced, and drop it when it came. |

**What failed.** A parcel left out every state whose last writes its receiver held, since those had always brought the whole state. A keeper with a gap would have kept the bare cell for good. `Within` now asks for the record of each such cell too. The third test found that.

**Tests.** `TestAWriteOverMuchExpiredDataMakesNoConflictOfIt`, which was expected to fail; `TestAWriteOverMuchExpiredDataRunsAndKeepsItForARenewal`, which allows no early conflict again; `TestAnExpiredValueThatAnEntryLeavesOutComesWithItsOwnRecord`.

**Cost.** This is the second exception to "a dot decides its sibling". `Covers` tests one more flag for each sibling, and a cell's life takes a byte more past 32 logs, not 64. Cells from an earlier disk format are still repeated, so a command over 2 MiB of those that have expired must be split.
