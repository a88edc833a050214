# An uncertain write outlived its session's `DEL` beside a third site's hash

**Found by** random histories of three sites, each merged in all six orders.

**How it showed.** A session's `HSET` ended uncertain, and was saved in one island. The session deleted the hash in a second, and a third made it anew. The field stayed, unless the first two met first. A stream did the same.

**Cause.** The `DEL`'s head lost to the later hash, and the time below which it beats edits was dropped with it. For a stream, only the winning head's own pin counted.

**Fix.** The winner takes that time from every empty head of its type (`takeDelete`). Such a `DEL` marks its extent at feature level 2, so that release 0.4.0 settles older ones alike.

**Test.** `TestADeleteBeatsItsUncertainWriteThoughAThirdSiteHasMadeTheKeyAnew`.

**Cost.** It needs feature level 2. A head that was deleted after a doubt is 3 bytes larger.

Other histories still differed by their order. See [why chores now leave siblings](../decisions/chores-leave-siblings.md).
