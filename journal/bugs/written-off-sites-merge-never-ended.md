# A written-off site's merge never ended

**Found by** a model-run tester of [the fix](written-off-site-erased-new-increments.md) that caused it (`written-off-sites-merge-never-ends`).

**How it showed.** A counter expires everywhere. A site that is then cut off counts on it anew, is written off, and returns. Its count was no longer the value, some nodes listed it twice, and the merge stayed at 99%.

**Cause.** Such a count keeps the stamp of the value that has ended, with an era. My fix had put the key's bound past that stamp, so the count lost. That exposed an older fault: its loss was named after its base, a counter that was never set has no dot there, and an entry with no loss is stored without its era. So it never passed for archived.

**Fix.** The table of freed keys also bounds the era of a marker that has one, and a later era on the same base is no loser. One that does lose names a reserved dot.

**Test.** `TestAWrittenOffSitesCountsAfterAnExpiryMergeAsIfNothingWereFreed`.

**Cost.** A freed count that began after an expiry takes twice the slots in that table.
