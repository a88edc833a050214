# A restart ended a set that a written-off site had brought back

**Found by** a model-run tester of the fixes. No release had it.

**How it showed.** Well after the merge, a polite restart ended a set with no deadline, and with it a member that was saved since.

**Cause.** The list of freed keys had no room when the life was dropped, so the merge found no residue. A store that starts has no limit yet, so replaying its log left one. The host then put the old deadline into the living head.

**Fix.** The [residue](../decisions/residue-of-dropped-lives.md) is undone.

**Test.** The case `merges/restart-ends-a-set-that-a-written-off-site-brought-back`.

**Cost.** [Members miss freed deadlines](written-off-members-merged-by-other-rules.md) again, as in 0.6.0.
