# A site behind a thin link keeps its collections whole

**Problem.** A keeper that the feed cannot reach serves through another site, and remembers the states that it has shown. For a collection that is the head and the rows that a command names. If the link then failed, the site had a head that named thousands of missing records, and could not tell that they had changed no other row. So it refused every read of the collection, and took an emptied one for one that exists. After a restart it refused every key, since it could save only the records, and not which keys they concerned.

## Options

| Option | Verdict |
|---|---|
| Serve a collection from what the site has, unless the node may have shown more | Built. It is enough for a collection that is used only by name. It does nothing after `HGETALL`, a pop or `XADD`, and cannot tell that a collection is empty. |
| A digest of the rows with each answer | Not built. It costs a pass over the collection, so a long stream would get none, and it brings no row. |
| An index of removed rows in every store | Not built. Every write of a member would pay for a rare fault. |
| The keeper at the other end notes changed rows from its batches, while a caller is off the feed | Built. |
| Record in the head that its rows are all here | Not built. That changes the join. Each keeper behind the link can work it out for its own copy. |

## How it works

1. Before its first command on a collection, the site's gateway says which records it has (`internal/role/cache/whole_rows.go`).
2. With each answer, the other end sends the rows that have changed since, and names the records that they stand for (`internal/role/cache/row_log.go`). The gateway passes both to the keepers behind it. A lost message leaves a hole in those records, and so claims nothing false.
3. After a cut the keepers give their island these rows, like any state that they have shown. Each then checks that its copy has them, and notes that it does not need those records for that key (`internal/storage/store/rows_ahead.go`). It saves that note.
4. A node's traces still name the lost records. It reads each such collection, and an answer from a whole copy ends the trace. Those that are left are saved with their keys (`internal/role/cache/lost_traces.go`).

An answer brings up to 1,024 rows and 64 KiB. Of other sites' writes it brings only its own size and 512 bytes more, since a collection that every site writes would otherwise bring the feed back to the link.

## Wrong guesses

- A cache gave up only those lost records that its keeper had given too. After a restart its keeper has seen fewer of them, so the second restart refused every key. It now holds back only what that keeper has seen and not given.
- Caches went on asking for named rows after the cut. That made each `HGET` a read of several keys, which was refused as out of step.
- A head that is read after a restart names more records than the node has seen. Checking against the head refused each second read.

## Cost

On the thin link, a row that a write makes comes back once, so its value crosses both ways. The other end decodes each batch once more while a caller that uses collections is off the feed, and keeps up to 8 MiB for it. Nothing changes for strings, or with no thin link. It needs feature level 2.

## Left

A collection is not kept whole if other sites wrote more of it than that, or wrote it over 4 s before the site first used any collection over the link. If a node has then shown rows that it did not name, it refuses that collection until the heal. A node that restarts before it has given its rows, which takes about a second after the site's election, still refuses every key that was not set since.
