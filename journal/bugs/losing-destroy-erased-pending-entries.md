# A DESTROY that lost still erased pending entries

**Found by** a model-run tester of the fixes to merging.

**How it showed.** The north destroyed a group, and the south later moved it. The group lived, but an unacknowledged entry was neither pending nor delivered again. That came with the fix that let the `SETID` win.

**Cause.** `DESTROY` ends the deliveries that it has seen, whoever wins the group's row.

**Fix.** `SETID` writes the group's deliveries and consumers again. Leaving them until the floor was the other way, but a restore would then have mixed them with a backup's.

**Test.** `TestGroupsMergeByTheOrderOfTheirCommands`, and the case `types/losing-destroy-erases-pending-entries`.

**Cost.** `SETID` writes up to 256 KiB of rows, or about 3,500 deliveries. **Any beyond those are still erased.** It also undoes the other side's `DELCONSUMER`.

This fix has been [replaced](losing-destroy-erased-many-deliveries.md).
