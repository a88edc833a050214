# A renewed collection lacked what had expired at a third site

**Found by** random histories of three sites, in the work on [dormant counts](../decisions/dormant-counts.md).

**How it showed.** One site renewed a hash. At a second it expired and began again. A third added a field, and it expired there too. If the first two merged, and an app wrote the hash before the third came, that field was in neither the hash nor its history. In any other order it came back.

**Cause.** A head keeps an expired collection if it shows records that it does not also name as expired. That leaves out one that was emptied and made again. But a head that has [brought records back](../decisions/revival.md) also names them as both, and so passed for that.

**Fix.** Those records are also among the ones that it has set apart, which tells the two cases from each other. A collection that is made again drops them from there.

**Test.** `TestARenewalBringsBackWhatHasExpiredAtEachOfTwoSites`, and `TestARenewedHashThatWasEmptiedBringsNothingBack` for the other case.

**Cost.** None in bytes. A head sets only 16 ranges apart, and past those the order can still matter: with 20 more islands, the field is in neither the hash nor its history (`TestOpenARenewedHashLacksAFieldAfterTwentyIslandsHaveMerged`).

**Since [lives](../decisions/lives-of-collections.md),** each cell names its life, so a head has no ranges to set apart. `TestARenewedHashHasTheFieldsOfAnyNumberOfIslands` has 3, 20 and 50 other islands. The last two failed before.
