# A cache that joined an island with no keeper served a value that it knew was old

**Found by** a model-run tester of the core (`cases/heart-keeperless-side-gives-known-old-value.py`).

**How it showed.** Two caches were cut off and set 12. The rest saved 5. A third cache drifted over 10 s later, and gave 12.

**Cause.** A cache's [debt](moved-cache-served-what-it-knew-was-old.md) was skipped in an island with no keeper, whose writes were taken to be later than any debt. That holds only if the island began after the cache left.

**Fix.** The exception is deleted. An island that begins at the split writes after the debt's time, so its keys pass anyway.

**Test.** `TestACacheThatJoinsOlderStraysServesNothingThatItKnowsIsOld` in `sim`.

**Cost.** Such a cache refuses the keys that the island set before it came, until they are set again.
