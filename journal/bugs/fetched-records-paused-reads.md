# Two early records of a returning site paused another site's reads

**Found by** the simulator, once other fixes had changed the order of its events. It showed on 1 of 32 seeds.

**How it showed.** As two islands met, all nodes of the host's site stopped serving reads for some milliseconds.

**Cause.** The host had fetched the other side's newest batch, and opened an epoch before that side had reported. The opening so gave the batch as its own island's, of unknown age, and it was due at once.

**Fix.** While sides meet, such records count from the last moment at which the node knew of all records. They are later than that, or from across a real split.

**Test.** `TestReadsGoOnWhileThreeIslandsMergeOverThinLinks`.

**Cost.** None known.
