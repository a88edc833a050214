# A resent `ACL DELUSER` was confirmed unsaved

**Found by** a model-run tester of users and guards (`test/cases/guards/resent-deluser-is-confirmed-unsaved.py`).

**How it showed.** With failing disks the resend got 0, and after a restart the user was back.

**Cause.** The user was gone in memory, so nothing changed, and nothing was waited for.

**Fix.** It is deleted again, and left out of the count.

**Tests.** `TestAResentDeleteIsNotConfirmedBeforeItIsSaved`.

**Cost.** None.
