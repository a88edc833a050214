# A backup under a slow mesh clock lost its timed keys

**Found by** a model-run tester of the operator's tools (`ops/backup-under-a-wrong-mesh-clock-loses-keys`). Release 0.4.0 had it.

**How it showed.** A mesh was founded with clocks a day behind, which were then set right. A key with 12 hours to live was backed up. A restore into a new mesh left it out as expired.

**Cause.** Files have [deadlines by the mesh clock](../decisions/expiry.md), and did not say how far off that was.

| Option | Verdict, on paper |
|---|---|
| Go by the wall clock of the tool's machine | That was the first design, and one wrong laptop lost every login. |
| Write deadlines by most wall clocks, and convert them back at a restore | No new format, but it loses keys if the wall clocks are the wrong ones, and in every older backup. |
| Note the lag in the file, and only ever delay a deadline | Chosen. |

**Fix.** If over half of the island's wall clocks are ahead of the mesh clock, a backup starts with that lag, and has version 3. A restore delays each deadline by the lag, less that of its own mesh. Other backups are as before.

**Test.** `TestABackupOfAMeshWithASlowClockKeepsEachKeysTimeLeft`, seen to fail.

**Cost.** One status for each backup. If most wall clocks were wrongly ahead, restored keys live that much too long.

## Exports, and the other directions

An export has no place for the lag, and a restore into a mesh with a wrong clock, or from one with a fast clock, still had the error. Shifting by the wall clocks would end keys early wherever those are the wrong ones, and no node can tell.

So export, import and restore now stop if a key has a deadline and the two clocks give different results. `--clock wall` or `--clock mesh` says which is right. A backup never stops, and notes a lag of either sign. For a user who may not see the status, the tool's own clock stands in for the nodes'.

**Tests.** `TestAnExportAndAnImportAskWhichClockIsRight`, which replaces the open test, and `TestARestoreFromAFastClockAsksWhichIsRight`.

**Cost.** A scheduled export fails while most wall clocks are wrong, unless it has the flag.

With the question and the shift taken out again, `TestAnExportAndAnImportAskWhichClockIsRight` and `TestARestoreFromAFastClockAsksWhichIsRight` both fail.
