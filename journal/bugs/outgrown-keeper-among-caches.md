# An outgrown keeper with only caches for neighbours served nothing

**Found by** a model-run tester of small nodes (`test/cases/limits/outgrown-keeper-has-no-way-out`, `test/cases/limits/outgrown-keeper-refuses-until-it-drops`).

**How it showed.** It missed a merge until it dropped its copy, and for good if its disk was full.

**Cause.** With no keeper among its neighbours it fell back on its own copy, which declines every parcel.

**Fix.** It sends commands to its parent in the tree, as a cache does, if the host has room and a sound disk (`core/role.go`).

**Test.** `TestAnOutgrownKeeperAmongCachesReadsThroughThem`. Its first form passed without the fix, since the node that it watched was not in that state.
Its second failed on some seeds, since the large nodes had no measured memory, and so never told the size of the store.
