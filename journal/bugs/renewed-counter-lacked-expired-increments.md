# A renewed counter lacked the increments that had expired on the other side

**Found by** a model that [compared the manual with the last release](../decisions/second-reading-of-0.5.md).

**How it showed.** The north renewed a counter of 100. The south added 3, let it expire, and added 5. The merge gave 105, and no conflict had the 3.

**Cause.** The new count replaced the marker that had the south's tallies.

**Fix.** It keeps them, [dormant](../decisions/dormant-counts.md), and the renewal wakes them.

**Test.** `TestARenewedCountIsWholeBesideOneThatHasBegunSince`, `TestARenewedCountIsWholeInEveryOrderOfMeetings`, `TestAnIDCountsOnceInARenewedCount`, and the case `types/renewed-count-lacks-expired-increments`. One story of `TestCountsThatBeganAfterDifferentDeadlinesAddUp` had required the loss, and now requires the increment.

**Cost.** It needs feature level 2. A counter that has expired before is larger in memory, in the log and on links. With one host its state has 41 bytes instead of 33, and 46 while a node is away. Each further parting adds about 5 until all are back. The time of an increment was not measured.

**Still open.** While one node stays away, a key keeps the windows of 32 partings. A renewal of one in between still lacks those increments: `TestOpenARenewedCountLacksIncrementsAfterDozensOfPartings`. And [an idle key](../decisions/dormant-counts.md#an-idle-key) is a conflict after a change of host: `TestOpenAnIdleRenewedCounterLosesToANewHostsCount`.

**Since then,** [lives](../decisions/lives.md) have fixed that. `TestARenewedCountOutlastsOtherPartings` has those partings, and `TestAnIdleRenewedCounterAddsToANewHostsCount` a change of host.
