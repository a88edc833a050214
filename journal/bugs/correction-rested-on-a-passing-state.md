# A correction, or an expiry, rested on a state that a merge only passes through

**Found by** model-run testers of merges: `types/correction-revives-an-expired-count` and `types/correction-ends-another-islands-count`.

**How it showed.** Two islands ran one `ATOLL.ONCE` increment, and three met at once. A field then had a third island's expired count for good. Or a string's new count of 20 was gone with no conflict, or became -980.

**Cause.** A short split's records come as a log, so the host has a key's increment and deadline for a moment without its end. Traces showed two ways in which that state was used.

- A correction fetched its row, but not the head. It took in a write that the head's end would have hidden. And it was found due on one state, and ran on another.
- The feed brings the start of that log before any opening names the rest, and even before the view has its island. No request then fetches its key, so the host's sweep ended the sum of both islands' counts.

**Fix.** An ID is corrected only once the merge has brought all that may have changed its collections, and its strings that have a deadline (`State.InPassing`). The host checks that again for the whole request, so no read shows half of a transfer. While islands meet, a value that has writes from both is not ended: the request waits for the merge's epoch, and then fetches its key (`internal/role/member/meeting.go`).

**Test.** `TestACorrectionTakesInNoWriteThatIsAheadOfItsHead`, `TestACorrectionRestsOnNoStateThatAMergePassesThrough` and `TestANewCountDoesNotEndWithAnOldOneThatAMeetingShowsInPassing`.

**Cost.** If a third island's records are slow to come, such a total shows both runs until they have. A command on an expired value that both sides wrote waits for the election, and gets `TRYAGAIN` after a second. A host compares two lists of logs in each step, which was not measured.

**What failed.**

| Attempt | Result |
|---|---|
| Correct no row that is ahead of its head | The field was still wrong in 2 runs of 4. The head was there, but not its end. |
| Also wait for the records that a merge has named | The string was still wrong in 3 of some 60 heals on busy cores. |
| Also wait while the view shows another island | Its count was still lost in 3 of 192 heals. In a trace, the first batch had come ahead of the view. |

**Left.** If a split cuts the merge between a deadline and its end, the sum ends at that deadline, as if the islands had met before it. A new count of 20 with no deadline was then in no history, where a whole merge keeps it. Such an end now leaves the sum as a conflict (`endsLastingCount`), so nothing is lost, though the value is still wrong. `TestANewCountThatEndsWithAnOldOneAfterACutMergeIsAConflict` shows both, and found no conflict before. Only the end of a counter that several islands have written pays for that look.

**An ID that counted zero** had the same cause, by its cure. A model-run tester saw it when three islands ran one ID, and the hash expired in one of them. `types/id-in-three-islands-counts-zero` gave 0 for 4 of 18 such fields at feature level 2 before this fix, and holds with it at both levels.
