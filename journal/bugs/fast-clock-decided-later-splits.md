# A fast clock decided later splits

**Found by** a model-run tester who checked records of clients' requests.

**Seen.** A site once booted a day ahead and wrote some keys. In later splits, with every clock right, a write of those keys won over one that was 5 s later.

**Cause.** A write is stamped no lower than the one that it replaces, since versions must not fall. So both sides' writes had the old stamp, and their logs' names decided.

**This is open.** The fix below was undone. A model-run tester of fixes showed that it let a write that was 2 minutes earlier win 20 of 20 keys, for up to 35 minutes in which 0.6.0 was right again
(`slow-line-lets-an-earlier-write-win`): once the old stamp is near, one island uses the plain time, which is below the line. The patch is beside this file. What is left to try is the second, true time in each cell.

**The fix that was tried.** An app's `SET` or `DEL` of a key or member whose stamp is over 2 minutes ahead is stamped on a slow line (`record/ahead.go`). That rises by 1 ms for each 1,024, and meets the clock at the end of a band of 17.5 minutes: the old stamp's, or the next if the line is still below it. Both islands find the same line from the stamp that they share, and stay on it. No format or merge rule changes.

**What lost.** A second, true time in each cell would be exact, but changes every format and the order of versions. Adding the time since the merge needs a moment that all islands know, and lets a key run ahead for good.

**Cost.** Such a key is ahead for up to 35 minutes longer. An island whose clock is behind, and that overwrites what a carried file has brought, can put that key as far ahead.

**Left.** Writes under a second apart, and those in the last 2 minutes before the stamp's time, still go by their logs. So does an add to a collection against another type. If the line passes a key's first fast stamp between two sides' first writes, the earlier wins: about 1 key in 300 for writes an hour apart. The loser is always in the history.

**Test.** The case `fast-clock-decides-later-splits`, which is expected to fail.
