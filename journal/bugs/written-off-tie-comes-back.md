# A lost `MSET` failed backups whenever any node was off

**Found by** a model-run tester of merges: `test/cases/whole-reads/written-off-mset-refused-when-any-node-is-off`. It came with [ties](backup-in-a-cut-merge.md).

**How it shows.** An island has part of an `MSET`, and the rest is lost for good and written off. `MGET` and backups work while every node is there. With any node absent, they refuse those keys again. One plain `SET` of each ends that for good.

**Cause.** A copy judges a tie by whether it has that record, and whether any node is absent. It does not remember that the record was missing while none was.

**Fix.** The store keeps each log's last write that any state has seen (`store/past.go`), so a keeper knows with no walk which records its values rest on and it lacks.
If a later proof finds the whole mesh in reach and no node with them, they are lost (`fresh/lost.go`). They existed before that proof, so no later split can hide them. The list is saved in `meta`. A record leaves it if a node that was written off brings it after all.

**Test.** `TestAWriteThatWasWrittenOffStaysSoWhileANodeIsOff`, also across a restart.

**Cost.** `meta` has version 7. Each state that is joined costs a search among the logs, which was not measured.

**A new copy.** At first each keeper had to see the whole mesh itself, so one that got its copy while a node was off refused those keys. A keeper's account now names what is lost, and the others take its word (`TestANewCopyServesAWrittenOffMSET`).
Proofs could have carried it too, but they go ten times a second, and only from the host.

**Rejected.** Passing over values from before the mesh was last whole. That rests on the mesh clock, so an error would show half a write. It also misses a compare-and-set, which keeps the tie under a new stamp.
