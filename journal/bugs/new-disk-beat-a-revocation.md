# A grant from a new disk beat a revocation

**Found by** a model-run tester of users and guards (`test/cases/guards/new-disks-grant-beats-unseen-revocation.py`).

**How it showed.** A node confirmed `off`, was emptied and changed sides. Its `on` then won the merge.

**Cause.** Clocks were by node ID, so a later rule claimed to have seen all of that ID's earlier ones.

**Fix.** They are by run. A folder's ID would not cover an old copy of the folder. 0.4.0 joins these clocks as before.

**Tests.** `TestAGrantFromANewDiskDoesNotBeatTheRevocationOfItsOldOne`.

**Cost.** Each run that edits a user adds 13 bytes to that user's later rules.
