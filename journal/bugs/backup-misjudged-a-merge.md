# A backup gave up on a merge that moved, and waited for one that had ended

**Found by** a model-run tester of the operator's tools.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `backups/backup-gives-up-on-moving-merge` | Three sites rejoined, and a backup at the one with a thin link failed after 76 s, though it gained every second | Progress was a new peak of all merges' chunks together. The sum fell when the quick ones ended | Each node has its own peak |
| `backups/cut-merge-delays-every-backup` | After a split had cut a merge short, the status said `merging` for good, and each backup waited 60 s | It counted every list of missing keys, also of records that no member has | Only records in reach count |

**Tests.** `TestAJobOnAllKeysWaitsForAMergeWhileItMakesProgress` now has a quick merge beside each slow one. `TestAMergeThatASplitCutShortIsOver` is new. Both fail without their fixes.
