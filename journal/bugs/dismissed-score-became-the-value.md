# A dismissed score became the value

**Found by** a model-run tester of collections.

**How it showed.** An operator dismissed a member's losing score. A third site, which had seen only the winner, deleted the key. After the merge the member had the dismissed score.

**Cause.** A dismissal left the loser in its row, and reads do not consult the history.

**Fix.** A dismissal also takes the loser out of the row. At first it could not if the host's own log wrote the winner, since a row had one write for each log, and a copy of the winner would become a conflict of any other island's write. From feature level 2 it [leaves the winner in place](../decisions/chores-leave-siblings.md).

**Test.** `TestADismissedScoreDoesNotBecomeTheValue`, and the case `types/dismissed-score-becomes-the-value`.

**Cost.** None.
