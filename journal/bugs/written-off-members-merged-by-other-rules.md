# A written-off site's members never met what had been freed

**Found by** a model-run tester of the operator's tools (`written-off-sites-members-merge-by-other-rules`).

**How it showed.** An earlier `SADD` beat a later `SREM`, a deleted key was a hash again, an add escaped its deadline, and a new field of an emptied hash was only a conflict.

**Cause.** Rows were left to their head. But the removal's marker had been freed, and the head that came back had none of the facts that the others had added and dropped.

**Fix.** Rows are compared with the exact list of freed keys. `Head.Since` also missed a revival in a head whose context had lost the floor's dots.

**Left open.** Members still miss a freed deadline, emptying or string. A [residue](../decisions/residue-of-dropped-lives.md) of those was undone, since it lost data.

**Tests.** `TestAWrittenOffIslandMergesByTheUsualRules`, `TestAWrittenOffIslandLosesNothingAndAllKeepersAgree`. `TestOpenAWrittenOffIslandsWritesMissWhatWasFreed` and the case are expected to fail.

**Cost.** One lookup for each row that comes to a store which has none, while the list has entries.
