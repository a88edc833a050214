# A late merge refused each key until all had come

**Found by** the simulator, as an expected failure [left by an earlier fix](slow-merge-stopped-every-key.md).

**How it showed.** In a merge of over 25 s, or after a restart in one, a node refused the other side's keys for as long as the merge took: 16 to 18 s in the test. An increment of such a key worked.

**Cause.** A write has the host ask for its key's state, and a read had no such way.

**Fix.** The node sends a write that changes nothing, notes which records the key now reflects, and then answers (`internal/role/cache/pulls.go`). That covers `GET`, `MGET` of up to 16 keys, `EXISTS` and the like, and on a keeper the version of a string.

**Why the answer is right.** It is the state on which an increment would build, and it is in the log, so no later read goes back.

**Tests.** `TestAKeyThatALateMergeHasYetToBringIsPulled` had the refusals above, and now has 0.2 s. Three older tests had required a refusal, and now require the new value. `TestPullsLeaveTheLinkToOtherWrites` is a guard: writes took 0.5 to 0.7 s there, and 0.8 s with no limit on pulls.

**Cost.** Such a read can take up to 1 s before it is refused. A node pulls four keys at once and 16 KiB a second. If a split then cuts the merge, a pulled key of an `MSET` is out of step with the others.

**What the first fix broke.** It pulled heads too. A model-run tester found that `EXISTS` then gave 1 for a set that the two sides had emptied between them (`test/cases/record/late-merge-says-an-emptied-set-exists.py`). The host now logs no head for a pull, and the read is refused (`TestAPullNeitherShowsNorBringsAHeadWithoutItsRows`).

**Left.** Collections, histories, scans and backups still wait for the merge. So does a keeper whose disk has filled in it.

## Keys that a split leaves out of step

`TestOpenASplitThatCutsAMergeRefusesKeysTogether` has no answer to give. The island has shown one key of an `MSET`, and none of its nodes has the other's value. The old value would be half a write, and to go back on the first key would lower its version.
