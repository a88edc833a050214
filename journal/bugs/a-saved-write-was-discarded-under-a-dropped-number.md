# A saved write was discarded under the number of a dropped one

**Found by** a model-run tester, from the code. It was then scripted in the simulator, and has not been shown on real processes.

**How it showed.** A proposal never reaches the standby, and the host lists it as dropped. The next epoch goes on from the standby's log, so a saved write gets the same number.
Its host and standby crash, before the standby's disk says that it has followed that epoch. The standby comes back, and discards the write. Only the dead host has it then.

**Cause.** The list names records by number, and only the saved epoch kept a node from applying an old entry to a later tail.

**Fix.** An opening leaves out the entry whose numbers it reuses (`Opening.ForgetReused`). So `Barrier.Void` does not count them either. The old host's side of a split cannot know of the reuse,
so a node also discards only what was proposed to itself.

**Tests.** `TestTheNextEpochListsNoneOfItsOwnRecordsAsDropped` fails without the first part, and `TestOnlyItsOwnStandbyDiscardsWhatAHostDropped` without the second.

**Cost.** None.

**What failed.** With one speed for all disk jobs, the epoch was saved before the write. The tests slow the standby's files by 100 ms.

**Left then,** and [fixed since](standby-of-both-sides-discarded-a-saved-write.md): the same node is standby before and after a split.
To close that, a standby would have to save its epoch before it confirms a write.
