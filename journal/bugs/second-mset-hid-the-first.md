# A second `MSET` hid that a site lacked the first

**Found by** a model-run tester of merges: `test/cases/whole-reads/second-mset-shows-half-of-first`.

**How it showed.** In a split, a site moved beds from one ward to a second with `MSET`. In the merge it moved more from that ward to a third. The link dropped before the first move had crossed, and the other site's `MGET` of all three had lost ten beds.

**Cause.** A value has one [tie](backup-in-a-cut-merge.md). The second write put its own in the place of the first's, and the site had all of the second.

**Fix.** A copy remembers which records were ordered while a merge's backlog was coming. If such a write of several keys replaced a key that the missing records changed, that key is ahead of them (`Gate.replaced` in `internal/fresh/tear.go`). Snapshots go by the same rule. A write after the cut frees the key.

**Test.** `TestAnMSETShowsBesideNoValueFromBeforeItsKeysLastMSET`.

**Cost.** The copy cannot tell whether the missing write was of several keys, so it takes it to be. If the cut came before it had the backlog's list of keys, every key of an `MSET` in that merge counts. Such keys are refused beside others that may be behind, and a backup names them.

**Left.** The memory is not saved and does not travel. A keeper that restarts in that split, or a third site that merges with it, gives the mix. So does a key that a condition has replaced since the cut. A chain of ties in the state would close that, at a price in each write, and was not built.

[Ties that are ranges](../decisions/whole-reads.md) have since closed what was left.
