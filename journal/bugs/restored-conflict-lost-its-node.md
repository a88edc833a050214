# A restored conflict lost its node's name

**Found by** a model-run tester of upkeep (`upkeep/restored-conflict-loses-its-node`).

**How it showed.** In a new mesh with other node names, a restored conflict's node read `unknown-1e964e1f`.

**Cause.** A write has only a hash of its node's name, which is looked up among the known nodes.

**Fix.** A conflict from a backup keeps the name in its entry of the history.

**Test.** `TestARestoredConflictKeepsTheNameOfAnotherMeshsNode`, through a keeper and a cache.

**Cost.** It needs feature level 2, and the name's bytes in each restored conflict.
