# A written-off site's edit joins a later hash of that name

**Found by** a model-run tester. Release 0.4.0 has it too.

**How it shows.** A far site sets a field in a split. The others delete the hash, write that site off with `atoll forget --lost`, free the marker, and make the hash again. When the site returns, its field is in the new hash, with no conflict. If the hash was not made again, or the site was forgotten without `--lost`, the edit is a conflict.

**Cause,** by reading. A head is judged by the freed deletes only if its key has no sibling (`floors.outlived`), so the two heads unite. The row has no freed time of its own that beats the edit.

**Fix.** A hash's life has a token, which goes when the life is [dropped](../decisions/when-a-life-may-go.md). The returning head brings the life back, but not its token, so its edits are conflicts.

**Tests.** `TestAWrittenOffSitesEditIsAConflictOfAHashThatWasMadeAgain`, and the case `merges/written-off-edit-joins-a-remade-hash`. Both failed before.
