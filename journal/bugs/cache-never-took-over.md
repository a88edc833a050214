# No cache took over from keepers whose disks were full

**Found by** model-run testers of disks and of stress (`test/cases/short-outage/cache-never-becomes-keeper`, `test/cases/disks/full-disk-uncertain`).

**How it showed.** A cache became host and fetched all the data, but refused reads for good. A keeper with a full disk answered every write `UNCERTAIN`, though each took effect.

**Cause.** No copy could become whole in a partial epoch. Keepers were chosen by rank alone. A keeper used its own copy whatever the state of its disk, and answers come only from batches that it has synced.

**Fix.** A copy is whole once it has all that a whole member's account names, in a partial epoch too. A failed disk counts as a lost keeper. A keeper whose disk has failed serves through one whose disk works.

**Tests.** `TestCachesTakeOverFromKeepersWhoseDisksAreFull` and `TestAKeeperWithAFullDiskServesThroughAnother` in `sim`. Both failed before.

**Cost.** If two of a site's keepers have failed disks at once, even for seconds, two caches start to fetch a copy.

**Still open.** With under two working disks there is no epoch, so no proof of freshness, and reads are refused as well as writes. [A tally](all-disks-full.md) has since replaced the proof.
