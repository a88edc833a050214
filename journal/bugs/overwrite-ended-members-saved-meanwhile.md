# `restore --overwrite` ended members that apps saved while it ran

**Found by** a model-run tester of the operator's tools (`test/cases/ops/overwrite-ends-members-saved-while-it-runs.py`).

**How it showed.** A field was saved after the restore had begun. The key then got the file's deadline, and no conflict listed the field.

**Cause.** The members whose life a restore shortens were copied once, before all other work.

**Fix.** Each batch copies them just before its write, and again just after.

**Test.** `TestAnOverwriteListsTheMembersThatAreSavedWhileItRuns`.

**Cost.** Each such collection is read twice or more. A member that is added just after the deadline can be listed too.

## A renewal between the look and the write

A key that an app made or renewed in that round trip was still shortened unseen.

**Fix.** A key that the look did not find longer is written with `ATOLL.LOAD … REPLACEGT`, so the host keeps a later deadline. A second look finds those, and they are copied and written again. A restore that is cut off in between has ended nothing.

A transaction that reads the old deadline would need no new mode. But the members could end before they were copied, and an uncertain attempt would lose the answer.

**Test.** `TestAnOverwriteListsAMemberOfAKeyThatIsRenewedJustBeforeItsWrite`.

**Cost.** One more round trip for each batch of collections with deadlines. A node of release 0.4.0 lacks the mode, so a restore through one keeps the gap.
