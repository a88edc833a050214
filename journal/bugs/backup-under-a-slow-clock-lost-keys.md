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

**Left.** An export has no place for the lag (`TestOpenAnExportOfAMeshWithASlowClockHasEarlyDeadlines`). A restore into a mesh whose clock is wrong still has that error.
