# A count that lost was added to the value that had lapsed before it

**Found by** `TestARestoreDropsOnlyTheValueThatItsCallerNames`, on seed 5169797.

**How it showed.** A key was set to 10 and counted to 11. A clock leapt over its deadline, so 11 was listed. A new count began at 1. When a restore replaced that, the history had 12, and neither 1 nor 11. Any other write that beat the count did the same.

**Cause.** A count after an expiry stays on the base of the expired `SET`, so that it adds to that if it is renewed. A history adds up the entries of one base. A lapsed count from nothing had a branch to keep it apart, and a lapsed `SET` had none.

**Fix.** A list gives the later count a branch, if all the entries that have the value of its base have lapsed (`branchAfterLapses`).

| Option | Verdict |
|---|---|
| Give the lapsed `SET` a branch when it is archived | It misses the entries that are on disk already, and release 0.5.0 cannot restore a `SET` with a branch. |
| Give the count a branch in its cell | It would no longer add to a renewed value. |

**Test.** `TestACountThatLosesIsNotAddedToTheValueThatHadLapsed`.

**A second failure was the test's.** It excuses a lapsed entry that is an earlier stage of the key's own counter, and found that counter's base in the key's version. After a doubt a version can start with a later stamp. It now asks for the base itself.

**Checked since,** with no failure: that test on 300,000 new histories, the other 16 property tests of `record` on 100,000 each, and the 8 of `store` on 30,000.

**Cost.** The count's listed version changes when the lapsed entry ages out. A dismissal holds under both.
