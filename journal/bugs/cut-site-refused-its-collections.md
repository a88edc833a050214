# A site that lost a thin link could not read its own collections

**Found by** model-run testers of the core and of the mesh (`test/cases/core/cut-thin-site-cannot-read-its-hashes.py`, `test/cases/core/keeper-behind-thin-link-refuses-after-restart.py`, `test/cases/mesh/emptied-hash-exists-after-thin-link-fails.py`).

**How it showed.** After one `HSET` over the link, `HGET` was refused for the whole split, and after a restart so was every key. A set whose only member was removed still existed.

**Cause.** The site had the head, and could not know that it also had all the rows.

**Fix.** See [the decision](../decisions/rows-over-a-thin-link.md), which has the cost and what is left.

**Why the answers are right.** A collection counts as whole only once the copy has every row that the head's records changed. Any other is read only from a copy that has all the rows which the node remembers, and all the records behind those that it showed without remembering them.

**Tests.** `TestASiteThatLosesAThinLinkRunsEveryCommandOnItsOwnCollections` runs every command of every type, with and without a restart, and compares it with a run that had no fault. `TestASiteThatLosesAThinLinkRefusesOnlyTheRowsThatItHasShownAndLacks` and `TestACollectionThatIsEmptiedJustAfterAThinLinkFailsIsGone` cover the rest.
