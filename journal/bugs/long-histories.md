# Long conflict histories stopped a keeper's loop

**Found by** a model-run tester of stress, with `ATOLL.REPLACE` standing in for a month of splits.

**How it showed.** One `GET /v1/conflicts` on a cache, or 100 HTTP reads a second of a key with 64 MB of history, silenced each keeper in turn. A restore of one key's 4,000 conflicts caused up to 8 elections. On a keeper a page of `ATOLL.CONFLICTED` took over 3 s. A key with over 2 MiB of history could not be read by HTTP on a cache at all.

**Cause.** There was one way to read a history: all of it, with its values, in one call. A keeper made that call on its loop for its caches, and a host for each restore, dismissal and added conflict. `ATOLL.GET` needs only a count, and each of the host's ops needs only the entries of one base.

**Fix.** A history is read in turns of about a millisecond, from a snapshot (`store/walk.go`).

- For a cache or a host, the turns run on a lane of their own (`replica/errands.go`). A keeper's own connections take them at a gate, until the command's deadline (`server/paced.go`). Each read has one turn at once, and the long ones then run one by one. With equal shares, a crowd of them would all be late.
- Readers share an *outline* of a key's sealed entries, without their long values. A read that runs out of time so leaves less for the next, and a count copies no value.
- The host puts a requester's bundle aside until its histories are read, and orders the others meanwhile. After 250 ms it refuses the op, and reads on for its resend.
- `ATOLL.DUMP` is paged, from the least version up, so that a value displaced during a backup falls in a later page. A list that can never fit a reply gets `ERR`, and the Go client then reads it in pages.
- A page of `ATOLL.CONFLICTED` ends after about 0.15 s of reading.

**Tests.** `TestAKeeperReadsNoHistoryOnItsLoop`, `TestAHostReadsNoHistoryOnItsLoop`, `TestAnOpWhoseHistoryTakesTooLongSucceedsWhenSentAgain`, `TestACacheReadsAHistoryOfAnySize`, `TestAHistoryTooLargeForOneReplyIsReadWhole` and those of `store/inspect_test.go`.

**Cost.** Up to about 32 MiB of outlines on a keeper, or more for a single key of over 130,000 entries. A restore or a dismissal can hold the writes that came through the same keeper for 250 ms.

**What failed on the way.**

- Stopping at a key's first live conflict is wrong: its dismissal can lie anywhere in the chain.
- An answer from a snapshot is overtaken by plain reads of the same key. The cache then took its history for that of an older state, and dropped it. It now compares with what it had shown when the read came (`TestALongReadOfABusyKeyIsNotUndoneByLaterReads`). The answer also names what its snapshot held, since the cache's barrier must judge that and not what the keeper holds by then.
- With 100,000 entries on one key, judging them in one turn made answers late, and oldest-first served 1 read of 1,000. They are now judged in piles, by base, and the lane takes the latest read first. A restore of that key still failed, since each bundle decoded all its entries in memory; those now carry a hash of their base.
- One run of the restore's case saw two epochs and no gap. That was its new mesh changing its first standby, as 11 of 48 did with no restore at all. The case now waits for that.
- Outlines with no values at all read every short history twice.

**In `cases/`:** `backups/backup-fails-with-history`, `limits/conflicts-list-stalls-keeper`, `limits/history-reads-stop-writes`, `limits/history-on-cache`, `backups/restore-long-history`.
