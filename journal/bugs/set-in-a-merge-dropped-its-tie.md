# A `SET` in a merge hid that the host lacked an `MSET`

**Found by** a model-run tester of merges: `test/cases/whole-reads/set-shows-half-of-mset`.

**How it showed.** In a split, a site moved beds between two wards with `MSET`. In the merge it set one of them again. The link dropped before the `MSET` had crossed, and the other site's `MGET` gave the new value beside one from before the move.

**Cause.** A plain `SET` kept its key's [tie](partial-log-tore-a-read.md#a-set-after-an-mset) only if the host had that write. That lets an island which has only part free a key. But a host in a merge lacks the write too, and its island does not.

**Fix.** The tie stays if any member has the record, or had it until a break that is not yet a real split (`Barrier.Awaits`). It is in the state, so it outlasts restarts and reaches third sites.

**Test.** `TestASetInAMergeKeepsTheTieThatItsHostAwaits`, for reads and snapshots.

**Cost.** Setting such a key no longer frees it for a backup while the merge runs, nor in the first 2 s of a split.

**Left.** A `SET` through a keeper that has no word of the `MSET` asks nothing, and so has no tie. It is that side's own write on top of its own values. A value still has only [one tie](second-mset-hid-the-first.md).
