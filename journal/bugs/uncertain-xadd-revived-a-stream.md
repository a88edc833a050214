# An uncertain `XADD` revived a stream that its session had deleted

**Found by** a model-run tester with a record of all requests (`record/uncertain-xadd-undoes-later-del`).

**How it showed.** After the merge the stream was back, with the uncertain entry.

**Cause.** A `DEL` of a stream removed only what its island had seen, even after a doubt.

**Fix.** That `DEL` is [pinned](../decisions/pins.md), and beats a head whose last write is below the floor. Its entries go to the history.

**Test.** `TestNoWriteUndoesItsSessionsNextInAMerge`.

**Cost.** Other apps' entries from before the floor go there too.
