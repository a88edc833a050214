# A start that failed changed the password

**Found by** a model-run tester of logins (`test/cases/guards/failed-start-changes-the-password.py`). The fix in `full-disk-forgot-the-password.md` caused it, and no release had it.

**How it showed.** A start with `--password-file=` exited because its HTTP port was taken. The next plain start served with no login.

**Cause.** The changed password was saved after the app port had opened, but before the HTTP port.

**Fix.** It is saved after every other step that can fail the start, and before either port serves.

**Tests.** `TestAStartThatFailsRemembersNothing`.

**Cost.** None.
