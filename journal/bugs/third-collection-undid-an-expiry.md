# A third island's collection undid an expiry

**Found by** random histories that were merged in three orders.

**How it showed.** One site let a set expire, a second had only added to it, and a third had made its own. If the last two met first, the expired members stayed for good.

**Cause.** The second's edit kept its head in being, overdue, until a host ended it again. If the third's head was there by then, the two united under the longer life.

**Fix.** Before heads unite, one counts as ended if the state has an end at the deadline that still holds for it.

**Test.** Two stories of `TestExpiryAndFreeingKeepWhatALaterMergeNeeds`. Of 1,500 random histories, the members differed by the order in 32 before, and 18 after. Most of the rest have a `DEL` after an uncertain write, or a third type.

**Cost.** It needs feature level 2.
