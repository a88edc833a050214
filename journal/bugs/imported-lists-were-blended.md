# Imported lists were blended

**Found by** model-run testers of the operator's tools and of users' reports (row 3.3).

**How it showed.** The list X, Y from a file over A, B, C, D gave X, Y, C, D. In a merge, the items of two imports replaced each other.

**Cause.** Items were named 0, 1, 2 in every import, and only an import from a server replaced a key whole.

**Fix.** Every import replaces a key whole, and names items after a digest of their list.

**Test.** `TestAFilesCollectionsReplacePresentOnesWhole` and `TestImportedItemsSharePlacesOnlyWithTheSameList`.

**Cost.** A file can no longer update only some fields of a hash.
