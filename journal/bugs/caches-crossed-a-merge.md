# In a merge, caches turned to the other side's keeper, and then refused every read

**Found by** a model-run tester of the mesh: `test/cases/short-outage/caches-cross-merge-and-refuse`. Two keepers of a site were cut off for 1.8 s in a merge, and its caches refused for 10 to 12 s.

**Cause.** The third keeper became host, and sparing the host ranked above staying in the site. All that the far keeper held then fell due on the caches, and no keeper of their own had it until the merge ended.

**Fix.** The site ranks above sparing the host. A cache leaves it only if no keeper there has caught up with a working disk.

**Test.** `TestACacheTakesAKeeperThatLagsForALostOne`.

**Cost.** A host that is its site's only keeper serves that site's caches, even those with a link to another site.

**Left.** A cache that has had to use the other side's keeper in a merge must still wait for its own keepers to have as much.
