# One dip of a link took large sites off the feed, and they could not come back (5.1)

**Found by** a model-run study of why the full-size drills collapse.

**Seen.** After a dip of 1 s on a link with four times the feed's room, the sites behind it refused a fifth of all reads, and their writes waited 13 s.
The link was mostly idle meanwhile. `off-feed-swamps-gateway` and `off-feed-reads-fill-link` show it on a few cores.

**Causes.**

1. A keeper left the feed at a lag of 0.1 s, whatever that would cost. A large site's reads take more of the link than the feed, and all pass through one loop.
2. That loop sent about one message of writes in a pass, and a busy loop has few passes.
3. The link's capacity rises only with traffic, and there was little. So the feed stayed stopped for 15 s.
4. A path that had been judged thin got no trial while a site lagged behind it. So only that same capacity could clear it.

**Fix.**

1. Offers carry the rate of commands up the tree. A keeper holds on to a late feed if those would take over half of the feed's bytes, and the keepers below it follow (`island/feed/demand.go`).
   It still leaves if the cause lasts. [The decision](../decisions/holding-on-to-the-feed.md) has the options and the cost.
2. A pass may queue more for as long as the link sends all that it is given (`passRoom`).
3. A low capacity counts only while the path is full, or has been in the last 5 s (`Tight`).
4. The site's own link gets a trial once it has not been found thin for 2 s. A trial times only the way out, so a busy node does not fail it.

**Tests.** Each failed without its part.

| Part | Tests |
|---|---|
| 1 | `TestADipSendsNoLargeSitesCommandsThroughItsGateway`, `TestADipInAMergeFillsNoLinkWithReads`, `TestANodeHoldsOnToALateFeedIfTheCommandsBehindItWouldTakeMore` |
| 2 | `TestAPassSendsAsManyWritesAsAThinLinkTakesBeforeTheNext` |
| 3 | `TestAPathThatHasNotBeenFullForAWhileIsNotTight` |
| 4 | `TestAMendedPathThatASiteNeedsIsClearedThoughItsNodeIsBusy`, `TestLargeSitesLeaveTheFeedWhileTheirLinkStaysThin` |

**Left.** A dip that puts the feed over 1.5 s behind still takes a large site off it. If its gateway has time only for the feed, it then cannot join the parcel.
With a dip of 4 s to 0.5 Mbit/s and a gateway at 5 or 12% of a core, the path was cleared 10 to 13 s after the mend (0.6.0: 20 s or more). But the sites came back only when the gateway did, as in 0.6.0.
Those runs were before skipped trials were tried again after 1 s. Simulated sites come back in 4 to 9 s, also with a slow gateway, so this has no test.
