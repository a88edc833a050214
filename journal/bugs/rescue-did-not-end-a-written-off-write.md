# A write that lost to a freed delete stayed the value on its own site

**Found by** a model-run tester of the operator's tools (`written-off-site-keeps-a-string-that-the-others-lack`, `written-off-sites-new-count-is-on-its-side-only`).

**How it showed.** After a written-off site returned, its keepers gave a string or a count that the others lacked, for good. The count was in no history.

**Cause.** A store takes such a write out as it comes, with no record. The record that archives it carried a state only if the key had no sibling left, and an old head or an ended count is one. With such a sibling the listing also took the loser for one whose winner had yet to come.

**Fix.** That record always carries the state, and such a loser is listed unless the state still has it. A loser with no base now names a dot, since a history keeps no loss without one. Also, a freed expiry no longer ends a count that began after it, which the randomised test found.

**Tests.** `TestAWrittenOffIslandMergesByTheUsualRules`, `TestAWrittenOffIslandLosesNothingAndAllKeepersAgree`, and the case.

**Cost.** None.
