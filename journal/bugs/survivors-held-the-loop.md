# A new keeper froze at the end of its first parcel

In `site-restart`, the kill of a site's three keepers made writes wait 5.8 s. The other sites waited 3.9 and 4.6 s.
The logs showed every node losing its link to the replacement keeper, 2.2 s after that began to merge a parcel. Two later replacements did the same.

A profile of a 12-node mesh showed half a second in which only the import ran, in `keepOnlySurvivors`.
That reads every key at the end of any parcel for a copy that lacks the floor. It gave up the store's lock between turns, but its caller held the loop's lock throughout.
The simulator cannot show this, since a job takes no time on the loop there.

It now reads under a read lock, and takes the loop's lock only for a turn that changes keys.
`TestAListOfSurvivorsHoldsTheLoopOnlyInShortTurns` failed before, with 2,560 keys in one turn.
On the 12-node mesh no cache then lost a link, and writes waited 4.1 s, about as at any split.
