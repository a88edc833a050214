# A restore lists a dismissed counter again (partly open)

**Found by** a model-run tester of operator tools: `test/cases/backups/restore-revives-dismissed-counter`. A backup has a losing counter at 3. It grows to 7 in a later merge, and is dismissed. A restore lists the 3 again. Nothing is lost.

**Cause.** A counter that was never `SET` has no base by which to know it, and a backup does not say which origins its increments have. So it matches only by its whole version.

**Fix.** A backup does have the millisecond and the node of the counter's last increment. If the key's state or history has that very write, the counter is this mesh's. It is then skipped if one with more increments is listed or dismissed (`State.outgrew`).

**Test.** `TestACounterThatHasGrownSinceItsBackupIsNotListedAgain`, which also checks that another mesh's counter still comes in.

**Left.** If a third island had seen that increment and counted on, the merge may keep only its later write. The restore then lists the smaller total as before.
Matching by a smaller count and an earlier time alone would hide another mesh's counter, which a restore must bring in. The rest needs the origins in the backup, and so a new format of backups.
