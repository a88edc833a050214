# A `SET` through the other side's keeper showed half of its own site's `MSET`

**Found by** a model-run tester of the fixes to merges: `test/cases/whole-reads/restart-in-merge-shows-half-of-mset`.

**How it showed.** A site ran `MSET x 1 y 1` in a split. In the merge both of its keepers restarted, or their disks filled, and its app ran `SET x 2`. The other site gave 2 and 0, with every node in reach.

**Cause.** While no keeper of a site is fit, its writes go through another site's. They carried only the states that their node had served lately, and not those in its own copy. So the `SET` had neither the context nor the tie of the `MSET`.

**Fix.** A keeper that writes through another attaches its own state of each key, if the other may lack it (`Front.carry`).

**Test.** `TestAKeeperThatWritesThroughAnotherCarriesWhatOnlyItHas`.

**Cost.** Such a write takes the key's old value across the link too. That was not measured.

**Left.** A cache has no copy. If all its site's keepers are unfit in a merge, its `SET` of a key that it has not served lately still has no tie. This comes from reading the code, and no case shows it.

That was [closed later](../decisions/whole-reads.md).
