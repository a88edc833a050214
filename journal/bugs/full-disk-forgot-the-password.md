# A full disk forgot a new password

**Found by** a model-run tester of suspected bugs (`test/cases/known/full-disk-forgets-new-password.py`).

**How it showed.** After the next plain start, the node asked for none.

**Cause.** Settings were saved after the start, and a failure was only logged.

**Fix.** A changed password or certificate is saved before the ports serve, or the node does not start.

**Tests.** `TestNoStartFallsBackToAnOlderPassword`.

**Cost.** Those cannot be changed on a full disk. A start that changes neither still works there.
