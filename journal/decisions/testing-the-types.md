# What a second reader found in collections and scripts

## One version, one content

**Problem.** The property test had been narrowed to keys of one type. With all types it failed at seed 1,327, and 12,000 histories gave two more failures. A host ends hidden rows without writing the head. Where another island still showed them, a member went with no change of version, so `WATCH` and watches missed it.

| Option | Verdict |
|---|---|
| Write the head with every ended row | Not built. `DEL`, `WATCH`, `EXEC` would abort for no reason. |
| End no row until every node has its head | Not built. A `DEL` would free no room while a node is away. |
| Only rows that have lost wait for that | Built. On real processes `atoll conflicts` and a backup then missed 4 of 8 conflicts, since only archived ones are found by a scan. The simulator frees eagerly, and had passed. |
| A string keeps the ranges that its key's heads had deleted, and a batch that archives lost rows raises the key's version | Chosen |

`SET` now deletes the members that it has seen, as `DEL` does. They are freed at once, and are no conflicts.

The longer sweeps found a second fault, in keys of one type. A merge can hide the removal that had beaten a member, under a head that is empty. The next `HSET` then showed the old field. Such members now go to the history.

The first way to raise a string's version used its log's own timer, which could undo another island's `EXPIRE`. One timer for all logs let versions fall, in 12 of 80,000 histories. Each log now has a second one. The last sweep had no failure in 80,000, of which 50,000 mixed the types.

It has a cost. If a merge brings the winner and its successor in separate batches, the winner can be listed as a conflict. A sibling is 8 bytes larger: by Valgrind a host's `SET` went from 16,315 to 16,230 instructions, and `INCR` from 18,708 to 18,867.

## A DEL after an uncertain write

`HSET x` ends uncertain, then come `DEL` and `HSET y`, and after the merge `x` was back. A head now keeps the stamp of that `DEL`, and a hash's earlier bases lose to it.

The same rule for sets failed the storms: other sessions' saved adds went to the history. A set must beat only the one write, which needs a rule for each row and author. That is left, with an expected failure.

## Large queries

Four connections each pipelined 100 commands on a sorted set of 30,000, while another wrote small keys. Seven nodes shared three cores of a busy machine. These are that writer's longest waits in seconds, from two runs each.

| Command | Before | After |
|---|---|---|
| `ZDIFFSTORE` | 1.28, 2.08 | 0.03, 0.04 |
| `ZINTERCARD` in a transaction that writes | 1.49, 1.57 | 0.04, 0.05 |
| `ZUNIONSTORE`, refused as too large | 2.40, 2.40 | 0.05, 0.07 |
| `ZINTERCARD` at the host's own port | 0.29, 0.38 | 0.11, 0.19 |

Before, each of these moved the host; now none does. The host's queries pay steps and take turns as [long scripts](scripts.md) do. So it runs 37 of those `ZDIFFSTORE`s and refuses the rest, where one run had done 278. A long read leaves the node's loop. Long reads for caches have their own share of a keeper's step: beside 40 such connections, a small read's longest wait fell from 0.88 to 0.11 s, in one run each.

## Valkey's tests

Debian's source of 9.1.2, in external mode: `string`, `incr`, `keyspace`, `expire`, `hash`, `set`, `zset`, `geo`, `multi`, `scan` and `pubsub`. Encodings and digests were ignored, and tests that need `DEBUG`, replicas, saving, `RESET`, `maxmemory` or much memory were left out. Valkey 9.1.0 passes 927 of them, and Atoll 802.

The harness had two changes. It ignored a refusal of `FUNCTION FLUSH` or of a setting for encodings, saving or lazy freeing. And it reconnected after a failure: one `RPUSH` inside `MULTI` had failed all 38 tests of that file.

| The other 125 need, by their first error | Tests |
|---|---|
| Blocking pops | 49 |
| Lists, mostly to make a key of the wrong type | 16 |
| Bit commands, streams, `CLIENT REPLY`, `DUMP`, `SWAPDB` and the like | 22 |
| Over 1,024 arguments, or larger keys and values | 12 |
| Other settings | 10 |
| Valkey's order of unsorted `GEO` results, its wording, or an earlier test | 16 |

## What held

- 56 careless scripts, such as endless loops, recursion and huge strings, each got an answer within 0.16 s.
- Scripts under IDs moved units between fields through kills, pauses and splits. In two runs all 17,533 counted once, none that overran took effect, and no read showed a part.
- 48 commands on keys and channels that a user may not use were refused, on a keeper and a cache.
- A hash of a million fields took 117 MB, which was all but 2 MB free 60 s after its `DEL`.
- Messages came in order and at most once, through a host's death and a split.
- Through kills, pauses and splits, three blocking readers each got all 4,468 saved entries of a stream once. A group got all, and 10 twice.

Debian's `redis-cli --bigkeys` worked, but Valkey 9's did not: it sends `READONLY` first.
