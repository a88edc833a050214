# What a tester found in holds

**Found by** a model-run tester, within 45 minutes after [holds](../decisions/holds.md) had landed. The explorer had missed the first two, since it excuses losses once a key has had a deadline, and writes no member twice.

| Seen | Cause | Fix |
|---|---|---|
| A job that was pushed just after a blocked pop had emptied its list expired at a merge. An `EXPIRE` of the new list took the other side's jobs. | It joined the held life, which the other side had too. | While nodes are missing, a push joins only a life that began since they left. Until a split is noticed it still can, so it also says that its life has no deadline. |
| A `RENAME` beside a held member beat the other side's `ZADD`. | It wrote a tomb for each member, and those merge as `ZREM` does. | Open. One removal in the head, without the held members' records, [was worse](removals-that-spared-held-jobs.md), and is undone. |
| A script that read and deleted 9,000 jobs ran out of time while one was held. | It paid for those tombs. | Open, for the same reason. |
| `ATOLL.POPPED` was refused for good with members of 64 KiB. | The place of a page passed the limit for an app's value. | That limit no longer applies to a query. |
| A job came back after `FLUSHALL`. | A flush deleted only the keys that show. | It also deletes those that may have held jobs. |

**Open.** A worker that reads its job and closes with a reset leaves that job in `ATOLL.POPPED`. Its kernel has put off the acknowledgement, and Linux takes none from a reset. The node sees the same if the reset has crossed the reply, and a receipt would then lose the job. No fix was built.

**Tests.** A story of `TestAHeldItemMeetsOtherWrites`, `TestInASplitANewListSharesNoLifeWithTheOtherSides`, `TestThePlaceOfAnyPageOfHeldMembersFitsAnOp` and `TestAFlushListsAKeyWhoseItemsAreAllHeld`. In `test/cases/jobs`: `new-job-expires-by-the-old-lists-deadline`, `flushed-job-comes-back`, and the open `rename-beside-a-held-job-removes-the-other-sides-add`, `script-cannot-delete-a-queue-with-a-held-job` and `done-jobs-are-listed-if-the-worker-closes-by-reset`.
