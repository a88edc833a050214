# Starved relays look like a path that keeps failing (5.7, traced and not changed)

**Found by** a model-run study of the collapse, as a suspected wrong answer of its rough patches.

**Seen.** `starved-relays` gives three relays in a row 2% of a core, and no other way joins the sites. Some runs break `one-order` and `one-host`.

**Cause.** On a busy machine such a relay is silent for over 2 s in all. A side that has gone unserved for 3 s then parts from it on purpose (`mesh/view/parting.go`),
logs `leaving a path that keeps failing`, and elects its own host. The sides merge a few seconds later, and no write is lost.
The guarantees list that for a failing path. The checker excuses it for heavy loss, but not for a slowed node.

It needs no patch. Of eight runs in turn, one of four broke on 0.6.0, and one of four with [the fix of the feed](a-dip-took-large-sites-off-the-feed.md).
Both had a parting, and no keeper left the feed in any. Two earlier runs of 0.6.0 held, and one of three with the fix broke; its logs were not kept.

**Open.** Either the checker should take a slowed node that is the only way between two sides for turmoil, or a side should not part from a peer that loses no packets.
The second keeps one host, but leaves that side unserved for as long as the relay starves.
