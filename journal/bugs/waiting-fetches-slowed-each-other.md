# Fetches that waited for room slowed each other

**Found by** `TestEveryCommandOnASmallCollectionRunsInAMergeAsAfterIt`, after other fixes had made its streams a little larger.

**How it showed.** In a merge, the last five of 150 commands on small collections got `TRYAGAIN`.

**Cause.** A fetch keeps its part of the window for as long again as it took. That time included its own waits for room, so one stall of the link made each later wait longer.

**Fix.** Only its time in the window counts.

**Test.** The same test. Before, 5 of 16 seeds took over 1.1 s. After, none of 32 had a refusal, and the slowest took 1.03 s.

**Cost.** None: fetches still use a link for only half of the time.
