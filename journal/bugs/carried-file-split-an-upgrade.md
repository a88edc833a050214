# A carried file split a mesh in the middle of its upgrade

**Found by** a model-run tester of the operator's tools (`test/cases/ops/carried-file-splits-a-mesh-in-its-upgrade.py`).

**How it showed.** A site that was founded apart had level 2. Its file raised the upgraded nodes to that, so they cut off the old ones, and both sides granted a lock.

**Cause.** A higher level is taken as proof that every node was upgraded, but such a site has never known them.

**Fix.** A node that knows of older ones, and has not begun the rise, refuses the file and names them.

**Test.** `TestACarriedFileRaisesNoLevelOverOlderNodes`.

**Cost.** That site's writes wait for the upgrade.

**Left.** A link from such a site does the same (`TestOpenALinkFromASiteFoundedApartSplitsAMeshInItsUpgrade`). Refusing it would leave two hosts too.
