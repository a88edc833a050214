# Copies of finished jobs filled disks, memory and the IDs (2.4)

**Found by** a model-run tester of limits.

**Seen.** After some crashes of workers' nodes, keepers ran out of disk or memory while `used_memory` was small, and no `DEL` helped. Large jobs under the Go client used up the island's IDs, so increments were refused.

**Cause.** A taking kept a copy of its job for a week, and no limit counted it. The note of a pop's ID has a copy too, and all of that counted against the room for IDs.

**Fix.** A [held](../decisions/holds.md) job is in its row, so it counts in the store, and a `DEL` frees it. Takings from older folders count there too. So does the answer of a pop or a move under an ID, which now takes only about 100 bytes of the IDs' room.

**Cost.** A queue that is drained under IDs gives its room back after 11 minutes, and a full store refuses pushes until then.

**Tests.** `TestThePopsAnswersCountInTheStoreAndUseUpNoIDs`, `TestEveryHeldItemIsListedForAWeek` and `TestTheTakingsOfFormat8AreListedForTheirWeek`. In `test/cases/jobs`, these failed before: `done-jobs-fill-the-disks-and-stop-the-mesh`, `done-jobs-exhaust-the-keepers-memory` and `popped-jobs-use-up-the-islands-ids`.
