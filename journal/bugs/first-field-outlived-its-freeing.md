# A hash's first field stayed at a copy that had missed its freeing

**Found by** a model-run tester of the operator's tools (`deleted-field-stays-at-a-site-that-missed-its-freeing`).

**How it showed.** A copy that got a hash by a carried file, or had lost its log, or was written off, kept a field that the others had deleted and freed. Keepers differed for good.

**Cause.** The list of survivors names writes by dot alone, and a hash's token has the dot of its first field.

**Fix.** A list of the rows alone now always follows.

**Tests.** `TestAWrittenOffIslandMergesByTheUsualRules`, and the case.

**Cost.** A parcel for such a copy takes a second pass over the rows at each end, and about a byte more for each.
