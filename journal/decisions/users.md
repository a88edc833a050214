# Users live on every node, outside the store

**Problem.** There was one password with all rights, so a public display could delete any key. Users must hold for the whole mesh, and a revocation must beat a concurrent grant.

## Where they are kept

| Option | For | Against |
|---|---|---|
| Reserved keys in the store | Saving, merging and backups come free | Nine nodes in ten hold no data. A login would be a read, a revocation a watch on every cache, and a lone node could let nobody in for `ATOLL.PEEK` or its status |
| **A small table on every node, in its `meta` file** | A command's check is one pointer and one flag for a user with all rights. A mesh with no users sends no byte | Its own spreading, and no place in backups |

Neither was measured against the other; the first fails the lone node outright.

A link starts with the whole table, on the stream of adverts and ahead of them. So a node with an old or empty disk knows of a revocation before it knows that it has an island.
An exchange of digests would be smaller, but would lose that order. The price is the limit of 64 KiB. That proved wrong on thin links: see [users-behind-the-view.md](users-behind-the-view.md).
That left one hole: a write that a node took while it was still alone, and held for a host. It now waits in the app port until the node has met another. Without that, `TestANodeThatMissedARevocationSavesNoWriteForThatUser` gets `OK`.

### A node that has just started

It still served `ATOLL.PEEK`, the status and `ACL LIST` at once. The script for that found worse: when a whole site started together, its nodes met each other first, and the revoked user's `SET` was saved.

| Option | Verdict |
|---|---|
| Wait until it has met any node, or has been alone for 0.7 s | The old rule for writes. The site defeats it, and a satellite's handshake takes longer. |
| Refuse until it has met a node that kept running | A node that starts cut off would give no status, when that is needed most. It gains little: one that runs on through the split cannot know either. Rejected on paper. |
| **Wait for a host's first proof, or for the 2 s after which a split is real** | Chosen. It adds no duration. A node that misses nobody does not wait. |

It also holds for a mesh with no users, since the missed change may be `default off`. The price is that the status of a node that starts alone comes 2 s late.
`TestANodeThatHasJustStartedServesNoUserWhoWasRevokedMeanwhile` had 31 leaks in 33 requests, and has none.
A node that woke from a freeze leaked in the same way, and now waits likewise (`TestANodeThatWakesServesNoUserWhoWasRevokedMeanwhile`). One that knows of no user does not, since that would lengthen the waits of every mesh after a stall. So a mesh's very first change reaches it as it would a node that was cut off.

### Backups

A backup has the lines of `ACL LIST`, and a restore replays them only with `--users`. It is a new grant, which has seen every revocation, so a restore of keys must not do it unasked.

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
