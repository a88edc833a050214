# A short break in a merge granted locks that the other side held

**Found by** a model-run tester of the core: `test/cases/one-host/blip-in-merge-grants-lock-twice`.

**How it showed.** The radio dropped for 1.3 s, 6 s into a merge. Meanwhile `SET … NX` succeeded for keys that the other side had set, in the same epoch.

**Cause.** A write [asked](merge-granted-a-lock-twice.md) only about records in reach, and those leave it as soon as the view loses their holders. Reads wait for a real split.

**Fix.** Due and exempt records count until they are waived (`Barrier.Unmerged`). With nobody to ask, the write waits for 1 s and is refused. Keys that are not on the list pass.

**Test.** `TestAShortBreakInAMergeGrantsNoLockTwice`.

**Cost.** When a split cuts a merge, conditions on keys that have yet to come wait up to 2 s longer. With no list yet, all do.

**Rejected.** Counting every named record. A dead host's last writes would then hold up conditions in each failover.
