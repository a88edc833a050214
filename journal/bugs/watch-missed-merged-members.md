# A guarded DEL removed merged members that nobody had seen

**Found by** a model-run tester of recorded runs. `WATCH`, `SMEMBERS` and `DEL` in a merge succeeded, and the members from the other side were in neither the set nor its history. `ATOLL.DELIF` and guarded writes did the same.

**Cause.** Any write brings the head ahead of its rows. The version then stood for members that no read showed, and did not move as they came.

**Fix.** A node gives no version of a collection while it lacks rows that the head names. The host also needs the rows before a guarded write replaces the key. See [the decision](../decisions/whole-collections.md).

**Test.** `TestAVersionStandsOnlyForMembersThatItsNodeShows`. **Cost.** `WATCH` and `ATOLL.GET` of such a key get `STALE` while its rows are coming.

**In `cases/`:** `record/watch-misses-merged-members`.
