# A write listed a member that had come back

**Found by** a model-run tester, once: after `restore --overwrite`, a set listed an unchanged member as a conflict. Restoring each value at the end of 3,000 of the explorer's histories gave it three times. Any write to the member did the same.

**Cause.** The member had been archived as a conflict, and had later become the value again. A listing hid such an entry only while its row still had that cell. That came about in two ways.

| The member | Fix |
|---|---|
| Was written past a deadline, and a third island then renewed its life | The chore archives such cells only once nobody can renew the life, just before it is dropped. Until then they are listed from their rows, so a renewal leaves nothing behind. |
| Lost to a value that was then removed or expired, and another island still had it | It stays listed, as it did in between, and as a string that has come back does. It did lose, and no write changes the list. |

Keeping the first kind listed too was one line. But every member of a renewed collection would then be both a value and a conflict, and a test forbids that. A dismissal by the replacing write would need the history from disk for each write, and would pin the key for good.

**Tests.** `TestAWriteToAMemberThatHasComeBackLeavesItsHistoryAlone`, `TestAMemberWrittenPastItsDeadlineStaysListedOnceItsLifeIsDropped`.

**Cost.** Such a life is dropped one roll call later. A site that was written off can still renew one after that, and its members then return to the list with their next write.
