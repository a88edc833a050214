# A backup of 200 users did not restore

**Found by** a model-run tester of users and guards (`test/cases/guards/backup-of-many-users-does-not-restore.py`).

**How it showed.** It stopped at 183, with the data in and `default` on.

**Cause.** The limit counted a user's history, which `reset` makes longer. Users came after the keys.

**Fix.** The limit counts what users have. The restore checks the room and its own right first, and brings the users before the keys, all but its own.

**Tests.** `TestDeletedUsersGiveTheirRoomBackAndAFullTableRestores` and `TestARestoreBringsAllUsersOrWritesNoKey`.

**Cost.** `--users` also needs the right to `ACL LIST`. A table that a merge has taken past the limit is refused whole.
