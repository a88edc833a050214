# A corrected clock dated new entries in the past

**Found by** a model-run tester of the core.

**How it showed.** The mesh clock was corrected by 30 hours. Every new stream ID kept the old clock for good, so `XADD … MINID` by age deleted each confirmed entry at once.

**Cause.** IDs were taken from the clock of deadlines, which leaves corrections out so that none ends a value.

**Fix.** IDs are now in the time of stamps (`Clock.Lead`), with which removals, floors and `MayTurnUp` already compared them. Idle times stay in the time of deadlines. An expiry notes its time as a stamp too.

**Left.** After a correction backwards, stamps stay ahead by that step so that they keep rising, and so do new IDs. No entry is trimmed early by that, but a range that ends at the present misses them.
IDs that fall would be below the ends of earlier streams, by which readers are told of skipped entries.

**Test.** `TestEntriesAreDatedByTheCorrectedClock` in `island/order`, and the case `corrected-clock-dates-new-entries-in-the-past`.
