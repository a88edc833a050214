# An overwrite of large fields never ended

**Found by** a model-run tester of the operator's tools.

**How it showed.** Forty fields grew to 60 kB after a backup. Every `restore --overwrite` failed with "too much old data".

**Cause.** A refused batch of strings was halved, but not one of members.

**Fix.** Members use the same `inParts`.

**Test.** `TestAnOverwriteReplacesFieldsThatHaveGrownLarge`, and the case `restore/overwrite-of-large-fields-never-ends`.

**Cost.** None.
