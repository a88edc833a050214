# A woken node served `default` after it was turned off

**Found by** a model-run tester of suspected bugs (`test/cases/known/woken-node-serves-default-that-is-off.py`).

**How it showed.** 3 s after `default off`, a client with no login made a user with all rights, through a node that had been frozen.

**Cause.** A node that knew no user skipped the wait after a freeze. The wait also ignored freezes under 2 s, and a brief stall erased the record of a long one.

**Fix.** One check for every command and both ports (`api/server/doubt.go`). After a freeze of 1 s, the node waits for a proof from after the wake, for up to 2 s. For `ACL`, and in a mesh with users, any stall of 250 ms counts.

A model-run tester of that fix found two more faults, and suspected a third:

- A link drops after 0.3 s, so a change did not wait out a short stall. A mesh's first users are now confirmed only after 1 s, if a link has just dropped.
- A site that started or woke with its host might take that host's proof. That was never shown: the tester dropped its script, and the simulated freeze passes without the guard too. After a long freeze the rest of the island must answer too. After a start, `ACL` and any mesh with users wait up to 2 s for absent nodes.
- A lone node that kept stalling never ended its wait. A brief stall no longer counts once the split is real.

**Tests.** `TestANodeInDoubtOfItsUsersServesNoCommand` goes through the command table. `TestANodeThatKnowsNoUserStillWaitsAfterAFreezeThatABriefStallFollows`, and the tests of stalls in `test/sim/users_test.go`.

**Cost.** A node that has stalled holds commands until its next proof, reads included. See `decisions/users-behind-the-view.md` for the cost to each command.
