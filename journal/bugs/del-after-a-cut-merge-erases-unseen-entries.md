# After a cut merge, a `DEL` erases a stream's entries that its island has never had

**Found by** a model-run tester of [the fix for members](del-after-a-cut-merge-erased-unseen-members.md). 0.4.0 has it too.

**How it showed.** An `XADD` brought a stream's head in a merge, and a split cut off the rows. After a `DEL` or `EXPIRE 0` there, the other side's entries were neither in the stream nor in its history. They survive if an `XADD` follows the `DEL` before the heal.

**Cause.** Not known.

**Fix.** None yet.

**Test.** The case `record/del-after-a-cut-merge-erases-unseen-entries` is expected to fail.
