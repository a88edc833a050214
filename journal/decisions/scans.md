# Scans

## The problem
A prefix scan should cost what it returns, and the store has only a hash index. A keeper of 2 million keys rested at 255 MiB
against Valkey's 279, and stood at 281 against 283 when just filled. Figures are from a shared 32-core EPYC, with a load of 10 to 50.

## The order
| Option | Memory | Writes | First scan |
|---|---|---|---|
| Always kept | 8 MiB more on every keeper | A new key took 5.8 to 8.7 µs in place of 1.6 to 2.0 (`BenchmarkInsert`, which sorts after each batch of 30) | At once |
| Built at checkpoints (not built) | The same | None, but the sort's 0.8 s at each checkpoint | Must still sort the keys since then |
| **Built on first use** | None until then; 11 MiB resident after | Apply 720 ns before and 712 after, medians of five | 1.0 to 1.3 s |

The always-kept figure is for these sorted runs. A B-tree may do better, and I did not measure one; it would still compare keys
that are not in the processor's cache, on the host's loop. Rows are never removed, so the index can lag and catch up with no hook in the write path.

The first version sorted runs of 2,048 rows and merged a thousand of them: 1.7 to 1.9 s, too near the 2.5 s limit. Over half was
waiting for memory, one key at a time. Prefetching inside the merge changed nothing. Dealing rows into piles between sample keys
fetches many at once, and takes 0.8 s. The same prefetch did help a scan's walk: 1.5 s to 0.6 s for all keys.

The sort runs in turns. For a cache's scan the keeper's loop takes them, so it needs no thread and the simulator runs it.

## Cursors
Clients parse a cursor as a 64-bit number, and a key does not fit. Row numbers differ between keepers. A hash of the last key would
work on any node, but needs a second index or a search. So a cursor is a random handle for a key, in a table on the app's own node,
and `AFTER key` serves clients that move. An unknown cursor is an error: starting again in silence would never end behind a load balancer.

## Caches
A page brings states, though `SCAN` shows only keys, so that a later `GET` through another keeper cannot go back on it. That makes
a full scan 9 s on a cache against 1.2 s. A cache adds to a page the keys that it has shown and its keeper lacks. A count cannot
be mended so. The first version refused it at once, and the simulator showed that failing just after a heal; it now waits up to a second.
