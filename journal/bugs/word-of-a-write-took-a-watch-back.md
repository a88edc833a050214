# A watch went back, and an ID ran twice, in a merge behind a thin link

**Found by** [the audit's jams](../decisions/audit-of-jams.md#after-the-last-fixes).

## The watch

**Record.** South showed its own `v112966` at 74.09 s. At 75.15 s its watches gave `v112536`, an earlier write of north, whose answer had crossed the thin link at 75.12 s.

**Cause.** A keeper tells the keepers below it what it has saved over a thin link. They remembered that state without their own copy's, and a page of changes or a peek shows a remembered state by itself.
`GET`, `MGET` and scans join it with the copy, and did not go back in the test. A scan could, however, leave out a key that was known only by such word, after `GET` had shown it.

**Fix.** The word is joined with the copy's state, and its key is listed as ahead (`TestWordOfALosingWriteTakesNoKeyBack`, `TestAScanListsAKeyThatIsKnownOnlyByWord`).

## The ID

**Record.** The first attempt ran under `hq-0`. The repeat came to `north-0` 50 ms before that had caught up with the feed, so it still served through another keeper. The host was then `south-0`, of the other side. The key ended as 1.

**Cause,** inferred from those logs and the code. An ID waited only for the records that were due at its requester. There, hq's were excused as the other side's. The request named them as its app's side, but the ID ignored that.

**Fix.** It waits for those too (`TestAnIDWaitsForWhatItsAppsSideMayHaveRun`). The simulator has since shown the fault with caches: `TestARepeatThroughAKeeperOfTheOtherSideWaitsForItsOwn` fails on 10 of 10 seeds without the fix.

**Left,** from reading only. An ID does not wait for records under 2 s old that its own keeper lacks, if the host does not owe them. And `addAhead` searches a page of changes as if it were sorted. [The first](once-twice-at-a-lagging-keeper.md) and [the second](small-findings-of-the-last-audit.md) were real, and are mended.
