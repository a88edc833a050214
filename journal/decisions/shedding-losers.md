# A host archives idle losers

**Problem.** A loser stayed in its key's state until the key's next write. Both sides of a split set the same 220,000 keys, and a store of 18 MiB had 34 after the merge, against a limit of 32. New keys were refused for good (`limits/one-merge-fills-the-store`).

**Design.** A chore moves losers to the history, and leaves the winners' siblings as they are. It shares the pace of the rescue of orphans. A sample of 256 rows says when that is worth its records: at an eighth of the store, or a 128th of one that is nearly full. So a merge with few conflicts costs nothing more, and no write has to count losers.

## The version

A placed version lists every cell. So a copy that still has the loser, and gets a third island's `EXPIRE`, shows a version that falls when the chore comes. The explorer found that in 2 of 8,000 histories, once its chores included this one.

| Option | Result |
|---|---|
| Leave the cells under a later `SET` out of the list | It passed 16,000 histories of the explorer, and was on main for half an hour. But a loser's claim can add to the value, so one version named two values. |
| Leave out only those with no claim, floor or pin | A listed loser is replaced by one that is not, and the version falls. |
| List those whose floors are above the winner | The same, more rarely. This was the third attempt, so versions went back to what they were. |
| Always leave a husk: the cell with a mark, and no text | Exact. But with values of 40 bytes the store ended at 37 MiB. The husk and the history's index take what the value did. |
| Drop the loser once every node has been heard with all the key's cells. Until then, leave a husk of a value of 80 bytes or more | Chosen: 24 MiB, and new keys are saved again 23 s after the merge. |
| A mark that raises the winner's place, and no plain version | Not built. It would be exact with nodes away too, but is a second exception in the join. |

A write that follows the roll call has seen the loser, and archives it itself. The exception is an island with no keeper, whose writes see nothing. So a version now [leaves out the cells that can go whole](../bugs/version-fell-after-a-losers-deadline.md#a-version-that-got-shorter).

A member has no version, but its loser shows once a `DEL` takes only the winner. So it goes if each node has been heard with both, or was told of neither (`TestAMembersLoserStaysForASiteThatHasOnlyItsWinner`).

## Cost and limits

- The record carries the winner's value as well as the loser's.
- 24 MiB is still 1.35 times the store before. The rest is the keys' longer contexts and the history's index.
- If a pin later voids the winner, an archived loser does not take its place. It stays listed, as it would after an app's write.
- A keeper that is correcting a wrong clock needs the losers in their states. It announces that, so the chore and backups wait for its pass.
- The chore runs after a merge, so it does not help full islands that run a keeper out of memory during one.
