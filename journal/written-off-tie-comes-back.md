# A lost `MSET` fails backups whenever any node is off (open)

**Found by** a model-run tester of merges: `cases/joined-written-off-mset-refused-when-any-node-is-off`. It came with [ties](backup-in-a-cut-merge.md).

**How it shows.** An island has part of an `MSET`, and the rest is lost for good and written off. `MGET` and backups work while every node is there. With any node absent, they refuse those keys again. One plain `SET` of each ends that for good.

**Cause.** A copy judges a tie by whether it has that record, and whether any node is absent. It does not remember that the record was missing while none was.

**Not fixed.** A log's name does not say whose it was, so a write-off names no records. Two other ways were weighed, and neither was built.
- Passing over values from before the mesh was last whole. That rests on the mesh clock, so an error would show half a write. It also misses a compare-and-set, which keeps the tie under a new stamp.
- Listing the missing ties while the mesh is whole. That is exact, but needs a walk of the whole store and a place on disk.

Ties stay, since without them a backup held half a write and said nothing.
