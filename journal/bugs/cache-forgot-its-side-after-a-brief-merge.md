# After a brief merge, a cache served values that its own island had replaced (4.4)

**Found by** a model-run recorder of clients' requests.

**How it showed.** A site's keepers were killed 0.6 s after a heal. Its caches then read from the other side's keepers, and gave values that had been replaced 16 s before.

**Cause.** A cache may go on without records that one of its own keepers lacked too. The other side's keepers counted as its own from the first proof, before they had any of its side's records.

**Fix.** A cache notes, for each keeper that joins its company, the records of earlier epochs that it knew of then. That keeper shares no debt of those. Nothing ends that note, and nothing needs to: once the keeper has the records, they are never out of reach while it is in view. The note is saved with the company.

**Cost.** Such a cache refuses reads, but for strings set since, until a holder of its side's writes is back. That is what it did if the keepers died just before the heal.

**Tests.** `TestACacheOwesItsSidesWritesUntilTheOtherSidesKeepersHaveThem`, also across a restart; the case `cache-reads-miss-its-own-sides-writes-after-a-brief-merge`.
