# Putting a job back undid confirmed writes (2.3)

**Found by** a model-run reviewer of the design, and a model-run tester with a recorder of clients' requests.

**Seen.** A worker closed in a blocked pop, and its job went back. That undid a confirmed `DEL`, dropped the key's deadline, or brought back a job that the other side of a split had finished.

**Cause.** Putting back was a new write of the job, from a copy. It began a new life, and outranked every removal before it.

**Fix.** [Holds](../decisions/holds.md). The job never leaves its row, and a release only drops the pop's own tomb.

**Tests.** `TestAHeldItemMeetsOtherWrites` and `TestNoHistoryLosesAHeldJobOrBringsOneBack`. In `test/cases/jobs`, these failed before: `put-back-job-undoes-a-delete`, `put-back-job-loses-its-deadline`, `closed-pop-brings-back-a-job-that-the-other-side-took` and `uncertain-sorted-pop-brings-back-a-done-job`.
