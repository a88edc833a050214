# In a merge, a pop gave a job ahead of its record (2.7)

**Found by** a model-run tester with real RQ, which dropped 20 jobs of 20.

**Seen.** One transaction had saved a job's hash and pushed its ID. In the merge, a worker got the ID, and then read the hash as missing.

**Cause.** The host fetches a small list ahead of a large merge. Nothing fetched the other keys of the transaction, and a read may miss those until the merge ends.

**Fix.** A member of a list or a sorted set that is added together with another key has a tie of its own. A pop or a move of it waits, or gets `TRYAGAIN`, until both the host and the app's keeper have that record.

**Not chosen.** Making the reads wait covers only the worker's own connection, and RQ reads through others. Passing over such a job would let `LPOP` disagree with `LINDEX`. The head's ties would also have stopped every push of several items.

**Cost.** While such a job is first, its queue waits for the merge, with the jobs behind it. A job whose record was saved by a separate command is not covered.

**Tests.** `TestAPopGivesNoJobAheadOfTheWriteThatPushedIt`, and `test/cases/jobs/merge-hands-out-jobs-before-their-records`.
