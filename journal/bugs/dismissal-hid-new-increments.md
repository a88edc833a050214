# A dismissal hid increments that it had never seen

**Found by** a model-run tester of other systems' bug reports (`merges/dismissal-hides-new-loser`). `versions-and-restores.md` had reasoned that it could happen.

**How it showed.** One site's five increments lost and were dismissed. They then aged, and a second site's two new ones were in neither the value nor the history.

**Cause.** A dismissal held only a count, and two is less than five.

**Fix.** It holds each origin's count, and hides a counter only if the dismissals of its base have seen all of those between them. It no longer has to archive what it counted.
An old dismissal, which has only the count, no longer hides increments that are later than itself.

**Test.** `TestAnOldDismissalHidesNoNewIncrement`, and the random islands beside it.

**Cost.** A dismissal is never removed by age, because another island may archive the same loser later. Each stays on disk as one entry with no value.
Ageing dismissals by a second, older horizon was considered, and left a way for a dismissed entry to return.
