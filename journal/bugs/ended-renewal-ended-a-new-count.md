# A renewal that had run out ended a third site's new count

**Found by** a model-run tester of the fixes to renewed counters (`types/ended-renewal-ends-a-new-count`). It came with [the first of those](renewed-counter-lost-to-a-new-count.md): release 0.4.0 kept the count.

**How it showed.** Three sites were apart. One let a counter expire, and counted 5 anew with no deadline. Another renewed the old count, and it expired there too. The third added 3 to the old count. After the merge the key was missing, and nothing listed the 5.

**Cause.** The third site's increment kept the old era from counting as ended. So the second's deadline passed for a renewal, though that site had logged its end, and the sum took a deadline that was past.

**Fix.** A change of deadline is no renewal if any site's end has seen it. The key is 5, and the old count is a conflict.

**Test.** A story of `TestOnlyARenewalThatNoEndHasSeenKeepsACounter`, seen to fail.

**Cost.** A look at the siblings of a counter that several islands have written and timed. Other keys pay nothing.

**Since then,** a new count has its own deadline; see [lives](../decisions/lives.md) and `TestANewCountDoesNotEndWithAnOldOneAfterACutMerge`.
