# A restore listed a dismissed counter again (partly open)

**Found by** reading the rule for a restored counter.

**How it showed.** A counter that was never set lost, and was backed up. A third island's increments on it merged, and an operator dismissed it. A restore then listed the earlier total.

**Cause.** All such counters have one base, in every mesh. The backup's was known by the time and node of its last increment, and the third island's write had replaced that one.

**Fix.** If no write of that node is left, the backup's counter is an earlier stage if some of the present one's tallies add up to its count and total. Another mesh's counter passes for it only with the same key, count and total, as it did already for a dismissal of the whole.

**Test.** `TestACounterThatAThirdSiteCountedOnIsNotListedAgain`.

**Cost.** A restore tries the subsets of at most 12 tallies for such a conflict.

**Left.** A backup does not name a counter's logs. If one of them also went on after the backup, no subset fits: `TestOpenADismissedCounterThatTwoSitesCountedOnIsListedAgain`. The same file could then be another mesh's, whose conflict must be listed.
