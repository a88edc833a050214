# A renewed member's count has needless conflicts

**Found by** the author of [dormant counts](../decisions/dormant-counts.md), in random histories.

**How it showed.** One site renews a hash or a sorted set, while another lets it expire twice and counts on. If a parting falls between the expiries, the count in between is listed, though it had expired. If a third site has counted on from that one, its conflict also repeats the renewed count, which the total has.

**Cause.** Each parting keeps a window, and a renewal wakes only the one that it renewed. The case of three sites was not traced.

**Fix.** With [lives](../decisions/lives-of-collections.md), a count that has expired stays in its row under its own life. A renewal brings back only the life that it saw.

**Test.** `TestARenewalBringsBackOnlyTheCountThatItSaw` has both stories, and an edit that passed for a renewal after two changes of deadline. `TestASlidingLimiterOnAHashHasJustTheIncrementsThatWereRenewed` runs random limiters. Before the fix, those listed increments that belonged in the total, and brought back one that had expired.
