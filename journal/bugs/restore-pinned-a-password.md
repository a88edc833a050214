# A restore gave every node one node's password

**Found by** a model-run tester of users and guards (`test/cases/guards/restore-users-pins-one-nodes-password.py`).

**How it showed.** After `restore --users`, no node's password file counted any more.

**Cause.** `ACL LIST` shows the node's own password as one of `default`'s, and the backup replayed that line.

**Fix.** Backups use `ACL LIST MESH`, which says `nopass` where each node asks for its own. In a backup by 0.4.0 the first hash may be either. It is taken for a node's own if the restoring node has one in force and the mesh lacks that hash. Unless it is that node's own, the restore says what it assumed.

**Tests.** `TestABackupGivesDefaultTheSamePasswordsOnEveryNode` and `TestAnOldBackupPinsNoNodesOwnPassword`.

**Cost.** None.
