# Deleted users filled the table for good

**Found by** a model-run tester of users and guards (`test/cases/guards/deleted-users-fill-the-table-for-good.py`).

**How it showed.** After 490 had come and gone, no user, password or rescue was accepted.

**Cause.** Their revocations counted against the limit, since every link carried the whole table.

**Fix.** Links carry only what differs, and the limit counts only what users have. The manual's rescue takes no room.

**Tests.** `TestDeletedUsersGiveTheirRoomBackAndAFullTableRestores`.

**Cost.** A deleted name keeps about 130 bytes in each node's `meta` file. Freeing it would let an old disk or carried file bring the user back.
