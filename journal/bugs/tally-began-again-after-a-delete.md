# A member's tally began again after a `DEL`

**Found by** a model-run tester of `ATOLL.ONCE`. Reading its cause showed the second story.

**How it showed.**

- Two islands ran one ID's `HINCRBY k n 100`, and one deleted the hash. After the merge its host added 5. The field was 5, not 105.
- With no ID: site a counted a score twice, and c counted on from that. Site a deleted the set, or let it expire, merged with b's own score, and added to it. After the merge with c, that last increment was in no value and no history.

**Cause.** A log has one tally on a base, and the one with more increments includes the other. A `DEL` hides a row's tally without changing the base that another island's count has. The host's next increment started its tally from 1. The ID's note took that for the deleted run, and c's older tally replaced it.

**Fix.** If a row has another log's tally, a host counts under a name that is made from its log and from the last of its records that the head has cleared (`record/second_tally.go`). An ID's note keeps that name.

Two other ways were reasoned out and dropped. A higher count for the new tally would erase the increments that c still has, and a correction of them would then count twice. A floor would tell the tallies apart, but a counter with one no longer adds its windows.

**Test.** `TestALaterIncrementMakesNoDeletedRunSeemCounted`, `TestAnIDCountsOnceInATallyThatHasBegunAgain` and `TestACountThatBeginsAgainIsAddedToOneThatWentOn`.

**Cost.** It needs feature level 2. Such a row has one more tally, and such a note 8 more bytes.
