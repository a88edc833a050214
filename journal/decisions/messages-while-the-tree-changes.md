# Both trees carry messages while one gives way to the other

**Problem.** A site's best keeper returned and became its gateway. The host stayed and no link failed, but the site's subscribers lost messages: 20 of 18,543 deliveries over two returns (`watches/returning-gateway-loses-messages`). The audit had first seen this on starved processors, which sent us looking in the wrong place.

There were four ways to lose one:

1. The old gateway forgot a child at once, while messages for it were on the radio.
2. The host heard that the old gateway had left before it heard of the new one.
3. A message's hops towards the host were counted on the old path, or it met two nodes that were each other's parent.
4. A later message overtook it on the new path, and it was dropped to keep the order.

| Design | Verdict |
|---|---|
| Forward to a former child for 1 s | Tried, in 16 lines. It mends the first way only |
| The host stops all `PUBLISH`es, drains the old tree and starts the new | Exact, but one thin link would stall the island at each change. On paper |
| A marker down the old path, and hold the new path until it comes | Exact for one move. Two nodes that swap places each wait for the other's marker. On paper |
| The host lists the nodes, and a publisher numbers its messages for each | Exact, and could repeat lost ones. But a header can name 400 nodes. On paper |
| **Both trees carry messages for a while, and only the subscriber's node puts them in order** | Chosen (`island/pubsub/moves.go`). 0 of 21,489 deliveries were lost in the same case |

Relays must not hold messages back to order them: the old path runs through other nodes that are moving, so the waits would add up.

**Cost.** After a node changes its parent, messages through it can wait for 0.5 s and the island's longest round trip. For twice that time they cross both the old link and the new, and those that go up go all the way to the host. A link carries a topic for as long after its last subscriber has gone. A message has one more byte.

**Limits.** A message that waits longer than that on the old path is still lost, as on any full link. The count that `PUBLISH` gives can have a moving subscriber twice, or not at all.

**Test.** `TestNoMessageIsLostWhileTheTreeChanges` moves eight nodes between five trees, each node at its own time.
