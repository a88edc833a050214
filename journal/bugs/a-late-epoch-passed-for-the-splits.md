# An epoch that opened long after a meeting passed for part of the split

**Found by** a sweep of new simulator seeds: 410500578, at 346d9e0.

**How it showed.** Two sides met over a 1 Mbit/s radio, which their own new links then filled. After 2.5 s the caller's view lost the other side for 0.3 s, and it opened an epoch alone and saved writes.
The other side's view never lost it. After the merge, that side's nodes served without those writes, 4.2 s after they were saved.

**Cause.** A node stayed across a real split until the merge had an epoch, however long that took. The judge was right: only what was saved in the split is excused.

**Fix.** A node notes which epoch each returning member is in during its first 2 s back. If the merge's opening shows that one has hosted a later one, that island's records have no excuse (`absences.wentOn`).
They stay exempt, so no write or election waits. The gate refuses the keys that they have changed, as it does 25 s into a merge. To make them due would stall a host for the whole merge.

**Test.** `TestWhatTheOtherSideSavesLongAfterAMeetingHasNoExcuse`. With the fix the seed passes on its own commit, and its log is the same up to the wrong answer.

**Cost.** In such a merge, reads of all keys that the other side has changed are refused until they come, and all reads until their list has come.

**Left, by reading.** An epoch that is seen within those 2 s keeps its excuse, even if its host goes on saving after them. That takes views that differ for the whole time.

`absences.wentOn` has since come to cover an epoch that is kept open, too.
