# Full disks left sound nodes with no host

**Found by** a model-run tester of disks (`test/cases/disks/one-full-disk-no-host`, `test/cases/disks/three-full-disks-stop-site`).

**How it showed.** With one full disk next to the top node, or with a site's three hubs full, no node read or wrote. Killing the nodes concerned ended it.

**Cause.** A standby must be a neighbour with a working disk, but neither the election nor the plan of links looked at that. The elected node had none, and stayed elected.

**Fix.** A member with no link to a working disk is elected only if no other has one. Each node also links to the best of its site whose disk works, which is a hub, and so no new link, unless all three have failed.

**Tests.** `TestATopNodeWithNoSoundNeighbourIsPassedOver` and `TestCachesTakeOverFromKeepersWhoseDisksAreFull` in `sim`. Both failed before.

**Not taken.** Ranking failed disks last among hubs. A sync of one second would then move a whole site's links.

**Still open.** Sound nodes that can reach each other only through nodes with failed disks have no standby.
