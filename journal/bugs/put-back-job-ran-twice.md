# A job that was put back ran twice in one island

**Seen.** A worker on a far cache closed during its `BRPOP`, and its node put the job back. Another worker popped it, and the cache's keeper died with the answer to the putting back. The job then came again. `test/cases/clients/put-back-job-runs-twice.py` repeats that.

**Cause.** The node repeated the uncertain write, as it does for losers that go to a history. But a fill is safe to repeat only while nobody removes the item.

**Fix.** Putting back runs under an ID, and is repeated until that has run.
