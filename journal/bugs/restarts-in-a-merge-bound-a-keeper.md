# Restarts in a merge made a sound keeper refuse reads

**Found by** a model-run tester of the core (`test/cases/short-outage/restarts-in-merge-black-out-keeper.py`, and a run with random faults).

**How it showed.** Two nodes of a site restarted while the other site's backlog crossed, and that site dropped off again. The second node refused every read for the whole split.

**Cause.** A node that starts in a merge has no side, so the whole backlog is due for it. As the witness of the second restart it called all of that something that the keeper might have shown.

**Fix.** In a merge a keeper's account says which records it awaits, and a witness leaves those out (`awaited` in `internal/fresh/account.go`).

**Not taken.** Bounding it by what the host holds: the host may be of the other side. Or by what the witness holds: an idle cache does not know that.

**Test.** `TestRestartsInAMergeBindNoKeeperToTheOtherSidesWrites`, with a keeper and with a cache as the witness.

**Cost.** About one more advert for each keeper in a merge. The list stands until the merge ends, so a keeper that returns in it on an old disk is not held to the part that had come.

## A neighbour that is behind

A keeper that had restarted in a merge served through its neighbour. That one's disk filled for a moment, so it answered no read until the merge ended, and neither did the sound keeper.
A keeper now uses its own copy in place of one that is behind (`source` in `internal/core/role.go`). `TestAKeeperThatRestartedInAMergeServesCalmKeysWhenItsNeighbourIsBehind` fails without that.

The keeper whose disk was full, and caches that choose it, still refuse reads until the merge ends if no keeper of the site that has caught up can stand in.
