# Archiving a loser put both sides' members under one deadline

**Found by** reading the code.

**How it showed.** In a test, two sides made a set, and a third island's hash lost to it. The host archived the hash's fields. One side's deadline then arrived, and ended the other's members too.

**Cause.** The head that follows archived rows joined all heads on the winner's base.

**Fix.** If several heads count, it is written as any other chore's, which joins none.

**Test.** `TestExpiryAndFreeingKeepWhatALaterMergeNeeds`.

**Cost.** It needs feature level 2.
