# A loser that age had removed came back

**Found by** a model-run tester of conflicts (`test/cases/merges/aged-loser-returns`), after a plain `SET` in an island with no keeper.

**Cause.** An aged loser stays in its key's state, and was judged against the present winner alone. Under a new winner that had seen neither value, it seemed to have just lost.

**Fix.** `State.Without` hides a loser that the horizon has with any greater sibling. The store looks for orphans among what that leaves, so a merge does not bring it back either.

**Test.** `TestALoserThatAgeHasRemovedStaysAwayUnderANewWinner` in `record`.
