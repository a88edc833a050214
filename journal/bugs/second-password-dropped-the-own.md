# A second password dropped each node's own

**Found by** a model-run tester of users and guards (`test/cases/guards/second-password-drops-the-nodes-own.py`).

**How it showed.** After the rescue command, `default >second` locked out every app.

**Cause.** A node's own password stood in for `nopass`, which adding a password revokes. Removing it under `nopass` did nothing.

**Fix.** Such an edit first grants an item that stands for each node's own password. 0.4.0 would read it differently, so it waits for feature level 2.

**Tests.** `TestASecondPasswordAfterTheRescueKeepsEachNodesOwn`.

**Cost.** Until the last node is upgraded, the old behaviour stays.
