# A node pinned as a cache took a keeper's place

**Found by** a model-run tester of freshness: `test/cases/short-outage/pinned-cache-takes-keeper-place`. A lost keeper was never replaced, since the next node by rank had `--role cache`.

**Cause.** Each node counted its place among all of its site, and adverts did not carry the role.

**Fix.** An advert says whether its node is pinned. Such a node takes no place, like one whose disk has failed.

**Tests.** `TestAPinnedCacheTakesNoPlaceAmongTheKeepers` and `TestASiteWhoseLargestNodesArePinnedAsCachesHasKeepers`. Both fail without the fix.

**Cost.** A byte in each advert. Links still follow rank alone, so if a site's three largest nodes are all pinned, one of them keeps a copy to carry the feed.
