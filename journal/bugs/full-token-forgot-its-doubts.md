# A full token forgot its doubts

**How it showed.** A session had over 128 doubts, and moved. An increment, an edit or a `DEL` could then lose to its own uncertain write, and a put could be spent in two islands.

**Fix.** A token names 1,024, and past that keeps one floor for the older half. While such a write may turn up, a host refuses what it could undo (`mayBeUndone` in `order/claims.go`). A `SET` needs no pin, and goes on.

| Option | Verdict |
|---|---|
| Take every key for doubted | Built before, and taken out: the session's writes beat other apps' |
| Pin every write, against its own author alone | On paper. A count on a member and a `DEL` of a missing key have no such pin, and each would need a new rule in the join |
| Refuse at 128 | A pipeline of 64 `SET`s would be enough |
| Refuse whenever the old node is away | One crash would stop a busy Go client until that node came back. But a write is on two disks, so one absent node has none to itself |
| **Refuse past 1,024, while two or more nodes are away** | Chosen |

**Cost.** A token that has had so many doubts takes up to 20 KB, where it took 2.6. A Go client gets it with each reply, and writing and reading it takes 470 µs for 42 on a crowded machine. So once no node is away, a node puts a long token's old doubts under the one floor too. That needs no proof, since the host checks the floor at each write. With a node that stays away, the token stays long.

A Go client is one session. If it has over 500 writes on their way when its node dies, and another node is away too, it can only `SET` until one is back. It could keep the dropped names itself, and hand each to its node ahead of that key's next write. That is not built.

**Tests.** `TestNoNumberOfLaterDoubtsLetsAWriteUndoItsSessionsNext`, and the overfull client of `TestAPutInDoubtRunsInNoOtherIsland`.

## What a second reading found

- **The refusal never left the token.** A token of over 128 names was shortened to one floor once all nodes were there, and kept that floor for good. A host that restarts knows nothing of the absent nodes. So 65 uncertain `SET`s, once, could make a session fail in any later split with such a host. Now each node, caches too, notes when it last had all of each other node's writes. A token drops what is older, and keeps a mark so that a client's copy drops it too. The nodes need not all be there at once.
- **An old doubt escaped the refusal.** The host asked whether a write from about the floor's time could turn up. A dropped write can be from a split long before that. It now asks about any earlier time.

Still refused: a session that gathers 1,024 names while the same two nodes stay away, until they return or are forgotten. A bound in time would bring the wrong answer back.

Tests: `TestATokenGivesUpTheDoubtsOfWritesThatHaveTurnedUp`, `TestDoubtsEndOnceEachAbsentNodeHasBeenBack` and `TestADroppedDoubtMayBeOlderThanItsFloor`.
