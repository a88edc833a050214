# A removed entry held up the runs that followed it

**How it showed.** In a recorded run, a follower got a connection's new entry before ten older ones.

**Cause.** A copy that lacks the rest of a run counted only as far as its last entry. If that had been removed, a run that followed it passed for unready, and so did all after that. Readers stopped there, and a new entry did not follow them.

**Fix.** The mark of a removed last entry counts too, if the copy has the records of both the entry and its removal.

**Test.** `TestARemovedEntryHoldsUpNoRunThatFollowsIt`.
