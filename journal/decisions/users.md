# Users live on every node, outside the store

**Problem.** There was one password with all rights, so a public display could delete any key. Users must hold for the whole mesh, and a revocation must beat a concurrent grant.

## Where they are kept

| Option | For | Against |
|---|---|---|
| Reserved keys in the store | Saving, merging and backups come free | Nine nodes in ten hold no data. A login would be a read, a revocation a watch on every cache, and a lone node could let nobody in for `ATOLL.PEEK` or its status |
| **A small table on every node, in its `meta` file** | A command's check is one pointer and one flag for a user with all rights. A mesh with no users sends no byte | Its own spreading, and no place in backups |

Neither was measured against the other; the first fails the lone node outright.

A link starts with the whole table, on the stream of adverts and ahead of them. So a node with an old or empty disk knows of a revocation before it knows that it has an island.
An exchange of digests would be smaller, but would lose that order. The price is the limit of 64 KiB.
That left one hole: a write that a node took while it was still alone, and held for a host. It now waits in the app port until the node has met another. Without that, `TestANodeThatMissedARevocationSavesNoWriteForThatUser` gets `OK`.

## How they merge

These were tried on paper, against examples.

| Rule | Fails when |
|---|---|
| The later edit of a user wins | Any edit on one side undoes `off` on the other |
| Concurrent versions intersect | Two grants cancel each other |
| Each item is removed only if it was seen | `resetkeys` misses the other side's new pattern, and `-set` misses its `+@write` |
| A grant counts only if it has seen every revocation | An operator runs `reset on >pw …` on both sides, which is the natural thing to do in a split, and each reset kills the other's grants |
| **Each revocation of an item must be followed by some grant of it** | Two different changes of password lock the user out. That is the safe side, and `atoll.rescue` is the way back |

Rules are kept as typed, with a version vector each, and categories are expanded only when rights are worked out. So `+@read` will cover a later release's commands, and releases that differ still agree on the table.

## Scans

Filtering a page is not enough. The cursor spells out the next key, and `SCAN 0 MATCH secret:a* COUNT 1` tells by its cursor whether such a key exists. A limited user's scan therefore walks only its own prefixes, one at a time.
