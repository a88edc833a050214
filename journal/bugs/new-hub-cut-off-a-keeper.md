# A new hub cut caches off from their keeper

**Found by** a model-run tester of operator tools (`test/cases/operating/larger-node-fails-cache-writes`).

**How it showed.** 2 s after a larger node joined a site, the write in flight on each cache was `UNCERTAIN`.

**Cause.** The newcomer made the caches' keeper a leaf, so their links to it were closed as spare while the newcomer was still copying.

**Fix.** A link is not spare while it leads to the node's keeper, or for 2 s after.

**Test.** `TestANewHubThatIsStillCopyingFailsNoWriteOfACache` in `sim`.

**Cost.** Such a keeper keeps its caches' links for as long as they use it.
