# A dismissed score became the value

**Found by** a model-run tester of collections.

**How it showed.** An operator dismissed a member's losing score. A third site, which had seen only the winner, deleted the key. After the merge the member had the dismissed score.

**Cause.** A dismissal left the loser in its row, and reads do not consult the history.

**Fix.** A dismissal also takes the loser out of the row. **That is only part of a fix.** It cannot do so if the host's own log wrote the winner, since a row has one write for each log. A copy of the winner would become a conflict of any other island's write, which takes only two islands.

**Test.** `TestADismissedScoreDoesNotBecomeTheValue`, and the case `types/dismissed-score-becomes-the-value`. `TestOpenAScoreThatTheWinnersOwnHostHasDismissedBecomesTheValue` shows the rest.

**Cost.** None.
