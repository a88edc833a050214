# On a cache, a pipeline that reads its own hash runs out of time

**Found by** a model-run tester of [the fix for such pipelines](pipeline-that-read-its-writes-was-refused.md). 0.4.0 has it too.

**How it showed.** On a cache 80 ms from the host, 100 rounds of `HSET` and `HGETALL` on a hash of one field gave 140 errors. A keeper of the same site gave none.

**Cause.** A read of unknown size rides only after two small replies. A cache's replies are fetched, and took a path on which none was counted.

**Fix.** They now count. The answer is right for the same reason as on a keeper, and [none rides in a merge](pipelined-read-went-back-in-a-merge.md).

**Test.** `TestReadsOfUnknownSizeRideOnceTheyHaveProvedSmall` on a cache, and the case `commands-run/cache-refuses-a-pipeline-that-reads-its-hash`.

**Cost.** Those reads take the host's time, as a keeper's do.
