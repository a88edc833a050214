# A hidden member's conflict vanished with its winner

**Found by** `TestEverySavedWriteIsAccountedFor`.

**How it showed.** A member had a conflict. One side deleted the key or let it expire, and the other wrote the member. If they merged before the first had archived the loser, it was no longer listed.

**Cause.** A hidden write counted as a loser only beside a hidden winner.

**Fix.** A store keeps it as an orphan when a join takes its winner away.

**Test.** `TestExpiryAndFreeingKeepWhatALaterMergeNeeds`.

**Cost.** None.
