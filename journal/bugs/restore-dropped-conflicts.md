# A restore dropped conflicts

**Found by** model-run testers of operations, of the operator's tools, and of limits.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `backups/restore-drops-conflicts-clock` | A new mesh with slow clocks got none of a backup's conflicts, and the command exited with 0 | An entry had to rank below its key's value, and the restored value had the new mesh's time | An entry from a backup is marked, and listed whatever its rank. It ages from the restore. |
| `backups/restored-counter-loser-vanishes` | A losing counter was skipped, or vanished at the next merge | Counters that were never set share one base in every mesh, so the new mesh's passed for its original | Such an entry is told from others by its whole version |
| `backups/conflict-time-breaks-backup` | One accepted `ATOLL.ADDCONFLICT` made all backups fail | Its time was in the year 10000 in UTC, which RFC 3339 cannot write | It is refused. One that is already saved shows the end of 9999. |

Stamping the restored value after its conflicts was rejected. That puts the key in the future, where later conflicts have an arbitrary winner, and it cannot help a key that keeps its present value.

**Tests.** `TestAdoptedConflictsReadAsTheOriginals`, `TestACounterFromAnotherMeshIsListedBesideThisOnes` and `TestAdoptOpRefusesWhatWouldNotDecode`.

**Cost.** A restored conflict's version can be greater than its key's. A backup's conflict that this mesh has since removed by age comes back for another age.
