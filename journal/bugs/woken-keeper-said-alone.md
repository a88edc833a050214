# Healthy caches answered "this node is alone" when a keeper came back

**Found by** a model-run tester of freshness: `test/cases/short-outage/woken-keeper-refuses-caches`, at about one wake in ten. Another saw it end a watch.

**Cause.** Two views do not join at the same instant. A cache sent jobs to a keeper whose own view was still itself alone, and passed its refusal on.

**Fix.** A keeper that has been alone [lags](lagging-keeper.md), so caches that have another do not use it yet. For those that have none, a peer's job shows that the node is not alone: it holds commands for another 700 ms, as after any blip.

**Tests.** `TestCachesAreServedWhileAKeeperComesAndGoes` and `TestAKeeperThatReturnsDoesNotTellItsCachesThatItIsAlone`. Each failed on 10 seeds of 10 without the fix.

**What failed.** Pauses alone never showed it in 20 simulated seeds. A cut does, so the tests use cuts too. The case itself held in one run of the unfixed program.

**Cost.** None known.
