# A carried file split a mesh in the middle of its upgrade

**Found by** a model-run tester of the operator's tools (`test/cases/ops/carried-file-splits-a-mesh-in-its-upgrade.py`).

**How it showed.** A site that was founded apart had level 2. Its file raised the upgraded nodes to that, so they cut off the old ones, and both sides granted a lock.

**Cause.** A higher level is taken as proof that every node was upgraded, but such a site has never known them.

**Fix.** A node that knows of older ones, and has not begun the rise, refuses the file and names them.

**Test.** `TestACarriedFileRaisesNoLevelOverOlderNodes`.

**Cost.** That site's writes wait for the upgrade.

**What that broke.** A model-run tester found that a site which was forgotten, so that the level could rise, refused every file after its own upgrade (`ops/upgraded-site-refuses-files-after-forget`). It had no word of the other nodes' releases. If a file's mesh has forgotten this node, the nodes that it still knows now count as upgraded. `TestASiteThatWasForgottenForTheLevelTakesFilesOnceItIsUpgraded` failed without that. It costs nothing.

**A link from such a site** did the same: the upgraded nodes rose, cut off the old ones of their own site, and could not go back. A node now refuses the handshake of a stranger with a higher level, while an older node is in its island. For its first 2 s, any older node that it knows counts. The status gives the cause. `TestALinkFromASiteFoundedApartSplitsNoMeshInItsUpgrade` failed without that.

Counting absent nodes for good was rejected on paper. A site that was written off has no word of the others' releases, so it could never return through a gateway that it had not met.

**Left.** The site that was founded apart keeps its own host until the upgrade ends (`TestOpenASiteFoundedApartHasItsOwnHostUntilAnUpgradeEnds`). No fix is possible: old nodes cannot read its records, and a link that is refused looks to each side like a split. Upgraded nodes that are cut off from every old one still join it.

**Closed in 0.6.0,** which [links to no earlier release](../decisions/one-set-of-rules.md). Upgraded nodes are never in an island with old ones, so such a site joins them at once (`TestASiteFoundedApartJoinsTheUpgradedNodesAtOnce`, `upgrades/site-founded-apart-joins-an-upgrade`). A later release that runs beside this one would have the same limit again.
