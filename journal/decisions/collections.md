# Hashes, sets and sorted sets: rows under a head

**Problem.** A record had to be one JSON string, so of two sides' changes to different fields, one lost. Nothing could answer "who is within 2 km".

## Where a member lives

| Option | Verdict |
|---|---|
| The whole collection in one state | Not built. Every write would ship it. |
| A row for each member, under a key that names the collection's base, as [format 6](format-6.md) planned | Not built. The app's node could not name the row, and lanes, carried states, a merge's questions and the guard all go by an op's key. Two islands would also have to agree on a base, whether or not a marker has been freed. |
| A `DEL` that deletes each row | Not built. A million do not fit a batch, and another island's edit would leave half a record. |
| A row under key, type and member, and a head that names the records whose rows count | Chosen. A row is a plain state, so counters, floors, twins, histories, parcels and freeing needed no change. |

A head has three sets of records: live, deleted and expired. Heads of one type unite. A hash's does not if the winner has deleted its base, which is the only difference between a hash and a set. A hidden row that no set names has lost with its head, and goes to its own history. Rows that expired wait for the floor, since an island that renewed the key has no other copy of them.

Every command writes the head too. That costs a second record, and gives `WATCH`, watches, deadlines, ties and lists of keys their meaning with no new code.

A read is a query, which a keeper runs on a B-tree of the members. The host runs the same queries on a copy-on-write clone with its pending rows. So `SPOP`, `ZUNIONSTORE`, `RENAME` and reads in a transaction are three ops between them.

## Wrong guesses

- **The version.** It was first the number of records that the united head names. The property test saw it fall at seed 84, when a third island's `DEL` took back a sibling that had been united. Carrying the lost records along moved that to seed 199, where a string replaces the sibling. It is now the siblings' ranks in descending order. A write outranks all that it replaces, so that cannot fall.
- **Reads in a merge.** At first any head that was ahead of its rows refused reads. Positions are written on both sides of every split, so they would have been unreadable in every merge. Now only commands of several rows tie the head. That needed two more rules, each with a script that fails without it: a cache waits for a keeper that has the records behind the head that it has shown, and a host renames only if it has every live record.
- **A head is not its key.** With those reads let through, a cache still lost a member that it had shown. A keeper counted records as unable to change a key if the key's state had seen them, and a head can come ahead of its rows. That would also have let a read pass a late merge. 450 storms had missed it, and a run of cut merges found it once other changes had moved its timing.
- **An oversized request of one op** got the same result as an overflowing `INCR`, so `SPOP` of 10,001 members answered with an empty list.

## Checks

| Check | Result |
|---|---|
| Random commands beside Valkey 9.1, on a keeper and a cache, in RESP2 and RESP3 | The same replies, but for order. It found `EXISTS` missing collections, scores of `ZSCAN` as doubles, and a lost `-0` |
| 1,500 histories of three hosts, replayed in any order and from an image | The same members, conflicts and version |
| After the last fix: 180 storms with collections, and 192 runs of cut merges | No failure |
| Cut merges, without the check of ties | Half of a transfer within 15 s |

Valkey can look at a key between two bad arguments, and Atoll reads all arguments first. For a polygon that spans the date line, Valkey left out a member that Atoll gave. The comparison avoids both.

## Measured

Instructions by Valgrind for plain keys, with no collection in the store:

| | Before | After |
|---|---|---|
| Host, `SET` | 15,802 | 15,961 |
| Host, `INCR` | 18,058 | 18,215 |
| App port, `SET` | 16,730 | 16,959 |
| App port, `GET` | 2,664 | 2,770, and 2,722 once `keysOf` was inlined again |

A host's whole work on one member of a million, in µs, from one run each on a busy machine:

| | `SET` | `HSET` | `HDEL` | `ZADD` |
|---|---|---|---|---|
| At first | 2.2 | 13.1 | 21.4 | 19.5 |
| With no search for a field that is there, and no clone to learn that a large hash is not empty | 1.5 | 6.2 | 7.1 | 11.2 |
| Bytes of memory | 54 | 117 | | 164 |

`SET` and `ZADD` did not change, so a third or more of that gain is the machine.

Thousands of commands a second, from 50 clients with 16 in a pipeline. Three keepers, a cache, Valkey and the client shared four cores. Valkey synced each write to one disk, and Atoll to three. These are two alternating runs; a third was dropped, since another job took the machine.

| Command | Keeper | Cache | Valkey |
|---|---|---|---|
| `SET`, a million keys | 88–93 | 89–90 | 275–364 |
| `HSET`, a million fields | 55–80 | 63–70 | 214–377 |
| `HSET`, 1,000 fields | 64–78 | 61–82 | 265–504 |
| `GET`, a million keys | 890–1,095 | 789–987 | 1,210–1,240 |
| `HGET`, a million fields | 534–673 | 569–640 | 708–893 |
| `HGETALL`, 10 fields | 242–334 | 273–323 | 485–633 |
| `SADD` | 48–60 | 49–52 | 229–588 |
| `ZADD` | 44–57 | 41–63 | 161–396 |
| `ZRANGE` of 10 | 380–395 | 395–495 | 917–1,136 |
| `ZPOPMIN` | 32–34 | 27–33 | 208–238 |
| `GEOSEARCH`, 2 km among 100,000 | 13–16 | 14–16 | 30 |

So a hash's size hardly matters, but a field costs about 1.4 strings to write and 1.6 to read. Sharing one head among a pipeline's commands would close much of that, and would merge their notifications. It was not built.

## Left

- A merge that hides part of a collection, or brings one back, judges every member at once. For a set of a million, that held writes for 0.83 s.
- The drill's load has no collections.
- A position has no age, and a field no deadline.
