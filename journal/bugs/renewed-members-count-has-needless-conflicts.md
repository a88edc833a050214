# A renewed member's count has needless conflicts (open)

**Found by** the author of [dormant counts](../decisions/dormant-counts.md), in random histories.

**How it showed.** One site renews a hash or a sorted set, while another lets it expire twice and counts on. If a parting falls between the expiries, the count in between is listed, though it had expired. If a third site has counted on from that one, its conflict also repeats the renewed count, which the total has.

**Cause.** Each parting keeps a window, and a renewal wakes only the one that it renewed. The case of three sites was not traced.

**Fix.** None was tried.

**Test.** `TestOpenARenewedMembersCountHasNeedlessConflicts` shows both. A count that is only a conflict, and not in the total, is known from the author's histories, and has no test of its own.
