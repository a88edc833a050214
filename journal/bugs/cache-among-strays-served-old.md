# A cache that joined an island with no keeper served a value that it knew was old

**Found by** a model-run tester of the core (`test/cases/fresh-reads/keeperless-side-gives-known-old-value.py`).

**How it showed.** Two caches were cut off and set 12. The rest saved 5. A third cache drifted over 10 s later, and gave 12.

**Cause.** A cache's [debt](moved-cache-served-what-it-knew-was-old.md) was skipped in an island with no keeper, whose writes were taken to be later than any debt. That holds only if the island began after the cache left.

**Fix.** The exception is deleted. An island that begins at the split writes after the debt's time, so its keys pass anyway.

**Test.** `TestACacheThatJoinsOlderStraysServesNothingThatItKnowsIsOld` in `sim`.

**Cost.** Such a cache refuses the keys that the island set before it came, until they are set again.

## A cache that was off at the split refused the island's keys

**Found by** a model-run tester of merges, as an effect of this fix and of saving the debt (`test/cases/short-outage/late-cache-refuses-islands-keys`).

**Cause.** The cache started, and took on what the island's host had waived. It counted that as a debt of its own, dated at its start, so every key that the island had set was too old.

**Fix.** In an island with no keeper, waived records that a node first hears of from the host are shared (`shareStrays` in `internal/fresh/side.go`). What the node owed before keeps its own time.

**Test.** `TestACacheThatStartsAmongStraysReadsWhatTheyHaveSet`. Its first form passed without the fix, and was changed until the late cache took the waiver from another node's proof.
