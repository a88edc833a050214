# A written-off site's members never met what had been freed

**Found by** a model-run tester of the operator's tools (`written-off-sites-members-merge-by-other-rules`).

**How it showed.** An earlier `SADD` beat a later `SREM`, a deleted key was a hash again, an add escaped its deadline, and a new field of an emptied hash was only a conflict.

**Cause.** Rows were left to their head. But the removal's marker had been freed, and the head that came back had none of the facts that the others had added and dropped.

**Fix.** Rows are compared with the exact list of freed keys. That list also keeps a [residue](../decisions/residue-of-dropped-lives.md) of lives and heads, which the host puts back. `Head.Since` also missed a revival in a head whose context had lost the floor's dots.

**Tests.** `TestAWrittenOffIslandMergesByTheUsualRules`, `TestAWrittenOffIslandLosesNothingAndAllKeepersAgree`, and the case.

**Cost.** See the decision.
