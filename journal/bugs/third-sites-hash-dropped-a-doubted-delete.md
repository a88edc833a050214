# An uncertain write outlived its session's `DEL` beside a third site's hash (partly open)

**Found by** random histories of three sites, each merged in all six orders.

**How it showed.** A session's `HSET` ended uncertain, and was saved in one island. The session deleted the hash in a second, and a third made it anew. The field stayed, unless the first two met first. A stream did the same.

**Cause.** The `DEL`'s head lost to the later hash, and the time below which it beats edits was dropped with it. For a stream, only the winning head's own pin counted.

**Fix.** The winner takes that time from every empty head of its type (`takeDelete`). Such a `DEL` marks its extent at feature level 2, so that release 0.4.0 settles older ones alike.

**Test.** `TestADeleteBeatsItsUncertainWriteThoughAThirdSiteHasMadeTheKeyAnew`.

**Cost.** It needs feature level 2. A head that was deleted after a doubt is 3 bytes larger.

**Left.** With every due end logged before the meetings, 24 of 1,500 histories still differ by their order, against 26 before this fix. Each has a `DEL` or two types. `TestOpenTheOrderOfMeetingsDecidesWhichMembersLose` has three.

In those, a head loses when two sites meet, and would win again with the third's. Tidying in between makes the loss final. Hosts would have to put off all tidying until every known node has been heard, and an app's write in between would still decide it. That was not built.
