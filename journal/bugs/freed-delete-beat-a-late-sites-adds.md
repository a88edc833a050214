# A freed delete beat a late site's adds

**Found by** a model-run tester of the operator's tools (`ops/site-founded-apart-is-treated-as-written-off`).

**How it showed.** A site is founded apart, from a carried file. While that travels, headquarters deletes a hash and a stream, and frees them: it knows of no other node yet. After the next files, its new increment was erased, and the site's new entry was not in its stream.

**Cause.** Such a site is in the place of one that was written off, so the increment had [that cause](written-off-site-erased-new-increments.md). And any head on a freed base counted as beaten. That is right for a hash, but a `DEL` of a set, sorted set or stream removes only what it has seen.

**Fix.** Those heads now join. Their old rows are gone either way.

The tester's cause was that `carry out` does not hold up freeing. I left that: a file that never arrives would stop it for good.

**Test.** `TestAWrittenOffSitesAddsOutliveTheFreedDeleteOfTheirSet`. **Cost.** None.
