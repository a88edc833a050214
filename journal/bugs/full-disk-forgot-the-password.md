# A full disk forgot a new password

**Found by** a model-run tester of suspected bugs (`test/cases/known/full-disk-forgets-new-password.py`).

**How it showed.** After the next plain start, the node asked for none.

**Cause.** Settings were saved after the start, and a failure was only logged.

**Fix.** A changed password or certificate is saved before the ports serve, in the name of an empty file, which takes no block. The first fix refused such a start. That broke the promise that a start needs no free space, and `disks/full-disk-start-forgets-flags` caught it.

**Tests.** `TestNoStartFallsBackToAnOlderPassword`.

**Cost.** They cannot be changed on a disk that takes no new file. If a path is too long for a file's name, the next start must give it again.
