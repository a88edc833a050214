# Listed losers went with a temporary keeper's copy

**Found by** a model-run tester of conflicts (`test/cases/merges/dropped-with-keepers-copy`). After two splits and a heal, with no node stopped, no node listed losers that four had listed.

**Cause.** Orphans live in a store's memory until a record archives them, and a keeper that is not the host waits 2 to 4 s for its turn. A copy was dropped once host and standby held its position, which says nothing of orphans. A polite stop had the same mistake.

**Fix.** `owesRescue` holds both back while the copy has orphans, or lacks part of a merge that may make some. A stopping node rescues at once and is not held to 128 KiB a second.

**Tests.** `TestAKeeperSavesTheLosersThatOnlyItListsBeforeItDropsItsCopy` and `...BeforeItStops` in `sim`.

**Cost.** A temporary keeper stays a few seconds longer. A polite stop in a long merge takes its full 5 s. What a keeper cannot save in that time is still lost if no other lists it.

**On the way.** The test of the stop first left the nodes down, and failed with the fix. The missing value was no orphan, but a write that the host had yet to fetch from their disks. The test now starts them again.
