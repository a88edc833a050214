# An island came back into a view in pieces

**Found by** running `TestIslandReturnsInOnePieceWithFreshNotices` on other seeds than its one: 5 of 300 failed.

**How it showed.** For up to 50 ms after a heal, a site's leaves saw one to four of the other island's twelve nodes. Such a view can elect a node that neither side would.

**Cause.** Calm news enters a site through its top node, and urgent news goes straight to all. Each node decides which it is, for a whole round.
The gateway sent the island's adverts to the top node alone. That one had other, urgent news in the same round, so it took the gateway to have told everyone.
The next few adverts then overtook the island, which the leaves fetched only after an offer.

**Fix.** The round in which nodes join is calm on every node, as the 50 ms after it already were (`view/flood.go`). That removes a special case.

**Test.** The same one, now on 40 seeds. Seed 8 failed without the fix. With it, 600 of 600 passed.

**Cost.** Urgent news that shares a round with a join takes one more hop inside the site.
