# Expired hashes kept an empty store full

**Found by** a model-run tester of storage (`storage/expired-hashes-keep-an-empty-store-full`).

**How it showed.** A few hundred large fields filled a store, and expired. `DBSIZE` was 0, and every new key was refused.

**Cause.** Such rows keep their values until the floor rises, and rounds began only at 1,000 markers or after 10 minutes.

**Fix.** In a store that is nearly full, any new marker starts them.

**Test.** `TestAFewLargeFieldsThatHaveExpiredLeaveAFullStore`.

**Cost.** Such a store calls its nodes for some seconds after each delete.
