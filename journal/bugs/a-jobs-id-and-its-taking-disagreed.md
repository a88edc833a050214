# A job's ID and its taking disagreed (2.2, the host's side)

**Found by** a model-run reviewer of the design, and a model-run tester of clients.

**Seen.** A job was in no list, and not in `ATOLL.POPPED`. A later pop had replaced its taking, or its ID's note had expired before the putting back came.

**Cause.** The job had two owners with different lifetimes. Stores kept one taking for each connection number, and `undoID` guessed that a missing note meant a repeat had had the job.

**Fix.** The job has one owner, its row; see [holds](../decisions/holds.md). Each try that gets an ID's answer has a name and a hold. A release notes its name with no lookup, and the answer stands until all its names are released.

**Tests.** `TestAnIDsAnswerStandsUntilEachOfItsTriesIsReleased`, and the repeats in `TestNoHistoryLosesAHeldJobOrBringsOneBack`. In `test/cases/jobs`, these failed before: `later-pop-erases-a-job-in-doubt` and `closed-pop-under-an-id-keeps-its-job-out`.
