# After a cut merge, a keeper that restarted hid a conflict

**Found by** `test/cases/explore BINARY --seed 21 --faults cut kill`: two keepers of an island listed different conflicts for 6 of 600 keys, until the heal.

**Cause.** A keeper holds back a new loser whose record nobody has named, since the rest of its log may be about to replace it. A loser stopped being new once the keeper had had its record for 2 s. One that had come ahead of a cut merge has no record in the island, so it stayed new. The keeper that had seen the merge knew of the record, and listed it. One that had restarted did not.

The same mistake lost a conflict. A listed loser is kept when a later merge replaces it, and the note that it was listed ended after 3 s, by when it should have stopped being new. So at the heal, the other side's next write took it off the list.

**Fix.** A loser's age goes by all that the keeper's states have seen, not only by its records. A loser that the rest of those records then bring is new again.

**Tests.** `TestKeepersThatRestartInACutMergeListTheConflictsThatCameAhead`, `TestAConflictThatCameAheadOfACutMergeStaysListed`. My first script passed on the old code, since it read in the instant before the node's first step, when nothing is held back.

**Cost.** At the heal, each key that the cut records wrote is decoded twice more.
