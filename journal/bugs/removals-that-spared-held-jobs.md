# Removals that spared held jobs shut a queue and stalled an island

**Found by** a model-run tester, within 20 minutes after [a fix](holds-changed-other-merges.md) had landed. That made a `RENAME`, or a `DEL` after a read, one removal that left out the held jobs' records. No release had it.

| Seen | Cause |
|---|---|
| After 256 jobs in doubt, each with a `RENAME` beside it, every push got `TRYAGAIN`. | No add joined a life that had a removal. So each job kept a life in the head until its receipt, a week later, and the head filled. |
| After a `RENAME` beside a blocked pop of 9,000 jobs, no write was saved for 5 to 13 s. | The removal had a range for each job, and each keeper subtracted them all for each row of the receipt. |

**Fix.** That part is undone, and such a delete again removes the other members one by one. Its two old bugs are back, and are less bad: an add goes to the history, and a script is refused. The undone code is in `../decisions/holds-spared-by-a-removal.patch`.

**Not built,** for lack of time: such a removal only while the head has few lives and the held records are few ranges, and tombs otherwise. That keeps two rules, and only makes the old bugs rarer.

**Tests.** `TestADrainLeavesNoLifeOrRangeForEachHeldItem`. In `test/cases/jobs`: `drains-beside-jobs-in-doubt-shut-a-queue` and `rename-beside-a-batch-pop-stops-the-island`.
