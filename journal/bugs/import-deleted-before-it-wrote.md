# An import deleted first, and then wrote nothing

**Found by** model-run testers of field work, of guards and of users' reports (row 3.2).

**How it showed.** A second import blanked every collection for most of its run. A user without the right to transactions lost the streams of the mesh. So did an import from one of its own nodes.

**Cause.** All collections were deleted before any was written, and a stream before it was read.

**Fix.** A small key is replaced in one write, and a large one loses its surplus last. A node of the same mesh is refused, by the name in its session tokens. See [the design](../decisions/imports.md).

**Test.** `TestAnImportUnderLoadIsExactAfterACutAnywhere`, `TestACutImportHasRemovedNoMemberOfALargeKey`, `TestAnImportRefusesItsOwnMesh`, and the case `imports/import-into-a-full-mesh-ends-the-old-value`.

**Cost.** A large key needs room for its old and new members at once. A large stream is still partial between a cut and the next run.
