# A member's listed conflict vanished

**Found by** a model-run tester of collections and streams. It went when a third site's `DEL`, which had seen only the loser, was merged.

**Cause.** A store kept the losers that a join of their row dropped, but not those that a new head hid.

**Fix.** It keeps both in the same way.

**Test.** `TestAMembersConflictOutlastsADelThatSawOnlyTheLoser`. **Cost.** One more look at each row with a conflict, when a head hides rows.

**In `cases/`:** `types/listed-conflict-of-a-member-vanishes`.
