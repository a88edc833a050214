# On a cache, a pipeline that reads its own hash runs out of time

**Found by** a model-run tester of [the fix for such pipelines](pipeline-that-read-its-writes-was-refused.md). 0.4.0 has it too.

**How it showed.** On a cache 80 ms from the host, 100 rounds of `HSET` and `HGETALL` on a hash of one field gave 140 errors. A keeper of the same site gave none.

**Cause.** Each round still takes a round trip, so no read of unknown size rides there. Why not is not known.

**Fix.** None yet.

**Test.** The case `commands-run/cache-refuses-a-pipeline-that-reads-its-hash` is expected to fail.
