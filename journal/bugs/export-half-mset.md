# An export held half an MSET

**Found by** a model-run tester of operations, [in a backup](backup-half-mset.md); `test/cases/backups/export-half-mset` shows it in an export.

**Cause.** It read 30 keys at a time, each group at its own moment.

**Fix.** An export reads a snapshot, by the same code as a backup.

**Test.** `TestAnExportHasAllKeysAsTheyWereAtOneMoment`, on a keeper and a cache.

**Cost.** It takes as long as a backup, since it reads the histories too and drops them. Standard output gets nothing until all is read, and that needs room in `TMPDIR`. It is refused wherever a backup is.
