# A cut merge begins again if the next link ends at another keeper (open)

**Found by** `TestASiteFarBehindRejoinsOverAThinLinkThatDrops`, whose first seed failed once an election's reports had grown by a few bytes. One seed in 20 fails.

**How it showed.** 4.1 MB of backlog took 8.7 MB on the link, where the limit is 8.2 and most seeds take about 7. No answer was wrong, and the merge ended in time.

**Cause.** Only a node that has a parcel can resume it. Just after a heal the tree ran through the site's second keeper, which sent a parcel of its own for 2 s, twice. Each change back also wasted the chunks on their way.

**Not fixed.** That keeper would have to ask its neighbours for the parcel, which is a new exchange in every merge. There was no time left to have it tested. Never leaving a transfer would be worse, since the next heal may end at the other keeper.

**The test** keeps its limit. Where two nodes have begun a parcel, in 3 seeds of 20, passing it is an expected failure. In all runs it now also fails if one node begins twice.
