# A pipeline of writes to small hashes was refused in a merge

**Found by** a model-run tester of merging. The fix for missing rows caused it. The far site had deleted a field of each of 200 hashes with deadlines. A pipeline with one `HSET` for each got `TRYAGAIN` for 13 s, where 0.4.0 took 0.1 s.

**Cause.** Such a write waits for a fetch, to learn whether its hash has been emptied. `fetchAhead` did not know that, so the fetches ran one by one, and only about 15 fitted in the second that a request may wait.

**Fix.** `fetchAhead` begins a brief fetch for any command that minds whether its collection is empty. It shares that rule, `mindsVacancy`, with the code that waits.

**Test.** `TestAPipelineOnHashesThatMayBeEmptyGoesOnInAMerge`, with `HSET`, `EXPIRE` and `DEL`. Without the fix it saves 10 of 150 writes.

**Cost.** A request that waits looks up its keys once more, and may begin a fetch that it turns out not to need. Fetches are paced as before. Other requests do no more work. This was not measured.

**In `cases/`:** `record/pipeline-of-hsets-is-refused-in-a-merge`.
