# Keepers differed for good after a fast clock

**Found by** a model-run tester who checked records of clients' requests.

**Seen.** A collection was born under a boot clock that was a day ahead, and gained a member once the clock was right. After a merge with a third site's `SET`, some keepers showed that member and others did not, and no history had it.

**Cause.** The member ranked below its life's birth, and the `SET` between the two. `Head.terms`, `mayHaveLost` and `forget` all go by births, so no store judged the row again.

**Fix.** `rankOf` gives no cell a rank below its birth. That makes the assumption true in the one place that all fates pass, also for cells that are on disk already. The collection now wins whole, and the `SET` goes to the history. Stamping the member at its birth would have left old folders wrong, and spread the fast stamps.

**Tests.** `TestAMemberThatIsTimedBeforeItsCollectionsBirthMergesAlikeEverywhere`, and `test/cases/merges/keepers-differ-for-good-after-a-fast-clock`.
