# In an upgrade, many users kept the old nodes from revoking a right

**Found by** a model-run tester of guards (`test/cases/guards/old-node-refuses-revocations-of-many-users.py`).

**How it showed.** After an upgraded node had taken 300 users, a node of 0.4.0 refused `-publish`.

**Cause.** The new measure of the table's size applied below feature level 2 too.

**Fix.** Below that level, no user, password or pattern is added once the encoded table has 60 KiB. That leaves the old nodes 4 KiB for revocations.

**Test.** `TestATableStaysWithinWhatOlderNodesCanEdit`.

**Cost.** Until the upgrade ends, the new nodes take 6% fewer users than the old.
