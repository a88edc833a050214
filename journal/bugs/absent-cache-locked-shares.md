# One absent cache locked a restarted keeper's shares

**Since then** the list was dropped for a while, and now has [a witness](../decisions/snapshots.md#a-list-with-a-witness).

**Found by** a model-run tester of the known issues (`known/dead-cache-locks-shares`).

**How it showed.** All keepers ran and the stock read 98, but takes got `NOSHARE` for the 35 s watched.

**Cause.** A settlement waited for every known node, since any may have been a standby.

**Fix.** A holder lists on its disk the caches that had nothing of their own at a settlement, or while the mesh had no stock. (Without the second, the case still failed: its cache stops just after the stock is made.) It strikes one off when it sees it as a keeper or leader, and grants nothing to that leader's epoch until the disk has that. Settlements go on without the listed ones. A node that gave up its copy in a split names those records in its answers, since their heirs may be on the list (`TestARestartedHolderWaitsForATakeThatWasHandedOn`).

**Not built.** Saving the limits at a polite stop would not help after a crash. Excusing all pinned caches is unsafe, since one can be a standby (`TestARestartedHolderWaitsForACacheThatHasStoodBy`).

**Test.** `TestARestartedHolderDoesNotWaitForCaches`.

**Cost.** In a mesh with a stock, each keeper asks for one more settlement when a cache is new. A holder that is rolled back by a disk snapshot trusts its old list, and so can miss a take that only an absent cache has (`TestOpenAHoldersSnapshotMissesATakeThatOnlyACacheHas`). A plain copy of a folder drops the list.

**Left.** An absent keeper still locks them. It may be the other half of an island that took the units. A trial excused keepers that had never led, too. It gave the same 4 units out twice, once the others were rolled back by snapshots (`TestARestartedHolderWaitsForAKeeperThatHasNeverLed`). They then have the disks that a power cut before the take would have left, so no rule can open the stock only in that run.
