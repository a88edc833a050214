# An empty node published for `default` after it was turned off

**Found by** a model-run tester of users and guards (`test/cases/guards/new-node-publishes-for-default-that-is-off.py`).

**How it showed.** A `PUBLISH` with no login, sent before the node's first link, reached the mesh.

**Cause.** Only writes waited for the node to meet another, and an empty node misses nobody, so it did not count as seeking. `CLIENT KILL` passed for a command that touches only its connection.

**Fix.** An empty node is in doubt until it meets a node that has had a host, and then seeks as a restarted one does. Meanwhile it gives only its own status, which an operator needs to see why it cannot join.

**Tests.** `TestANodeInDoubtOfItsUsersServesNoCommand` and `TestAnEmptyNodeCallsNoPasswordWrongAndStillGivesItsStatus`.

**Cost.** Such a node refuses `SUBSCRIBE`, `CONFIG` and the like until it has joined.
