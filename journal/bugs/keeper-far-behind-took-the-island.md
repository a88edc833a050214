# A keeper that was 8 MB behind became host over a thin link

**Found by** `TestASiteThatIsCutOffWhileCatchingUpServesTheKeysThatItHas`, on 1 seed of 48 (13, at 1596c0a), which reported an old read.

**The old read was allowed.** The script reads a key's new value through the other site, splits the sites, and expects that the old value never returns. In this seed those first reads
got no value. So no node of the site had shown the new one, and after a real split the site [waives](../../docs/internals/architecture.md) records that nobody in view has.
The fault was the reason that they got none: the whole mesh had no working host from 17.1 s until the split at 20.7 s.

**Cause.** When a thin link divides an island, the keepers of the larger side come first in the election, unless their copies are over 10 s old. That age was the lease's.
But a keeper that has the list of the keys that it lacks is fresh in all the others, so its lease was young. It won, and could order nothing until it had fetched 8 MB.

**Fix.** The bid goes by `Lease.WholeAge`, which is also no less than the time since the copy had all that its island had.

**Test.** `TestAKeeperThatIsFreshOnlyInSomeKeysTakesNoIslandOverAThinLink`. Without the fix, the side that has all the data saved no write for 5 s, on 8 seeds of 8. With it, all 8 pass, and so does seed 13.

**What is left.** A keeper says that it is too far behind only once it sees the island divided. In seed 13 it called an epoch in that same step, and the old host took 0.2 s to open another.
