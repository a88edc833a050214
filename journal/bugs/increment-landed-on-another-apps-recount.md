# One app's increment was added to another's `SET`

**Found by** a model-run tester of suspected bugs (`known/increment-lands-on-other-apps-recount`).

**How it showed.** Two of some hundreds of sessions shared an author. One's 5 was added to the other's recount from across a split.

**Cause.** An author had 16 bits.

**Fix.** From feature level 2 it has 32. One from before is compared by its 16. So one pair in 4 billion still shares an author, in place of one in 65,000.

**Test.** `TestSessionsThatShareANarrowAuthorAreToldApart`.

**Cost.** A value that was set with a token takes 4 bytes more.
