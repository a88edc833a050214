# `restore --overwrite` ended members that apps saved while it ran

**Found by** a model-run tester of the operator's tools (`test/cases/ops/overwrite-ends-members-saved-while-it-runs.py`).

**How it showed.** A field was saved after the restore had begun. The key then got the file's deadline, and no conflict listed the field.

**Cause.** The members whose life a restore shortens were copied once, before all other work.

**Fix.** Each batch copies them just before its write, and again just after.

**Test.** `TestAnOverwriteListsTheMembersThatAreSavedWhileItRuns`.

**Cost.** Each such collection is read twice or more. A member that is added just after the deadline can be listed too.

**Left.** A key that is renewed within the one round trip between a batch's look and its write (`TestOpenAnOverwriteEndsAMemberOfAKeyThatIsRenewedJustBeforeItsWrite`).
