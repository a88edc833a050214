# A written-off site's new keys go to the history

**Found by** a review, and shown in the simulator. **It is open.**

**How it shows.** A site makes 500 keys and is written off. The others delete and free 8,000 other keys. When the site returns, some of its keys are conflicts and have no value.

**Cause.** Freed keys share the 65,536 places that have the times of their deletes, three to a key. After 8,000 deletes, about 3% of all other keys find a later time in each of theirs.

**Tried.** A write was let win unless its key had a write from before the floor, as a new key has not. That brought [deleted keys back](forgotten-site-undid-a-delete.md): `TestAForgottenSitesWritesMergeAsIfNothingWereFreed` and two other tests failed.

**No merge is exact.** In one run nobody else wrote the key, and the late write must win. In another the key was set, deleted and freed, and it must lose. A store of bounded size ends the same in some such pair of runs. A larger table only takes more deletes to fill. Of the two errors, this one loses no value.

**Not built.** A write-off could fence its site, whose operator would then have to back it up and restore it. That takes away the promised return, and needs a change to the handshake.

**Test.** `TestOpenAWrittenOffSitesNewKeyLosesToTheDeletesOfOthers`.
