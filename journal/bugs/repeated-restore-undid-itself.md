# A repeated `atoll conflicts restore KEY` undid itself

**Found by** a model-run tester of operations (`merges/conflicts-restore-repeat-undoes`).

**Cause.** With no version, the command takes the key's only conflict. After one run that is the value which the operator had rejected.

**Fix.** An entry records that the restore of another conflict replaced it. With no version the command sends `ATOLL.RESTORELOSER`, which leaves such an entry alone, and then says that there is nothing to do.
Demanding the version would have broken every documented use.

**Tests.** `TestARestoreOfTheLoserDoesNotUndoAnother`, and the command's own test, which now runs it twice.

**Cost.** To undo a restore takes the version. An entry from before this release, or from a backup, has no such mark.
