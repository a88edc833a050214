# A far site's clock trailed by half its round trip

**Found by** a model-run tester of other systems' bug reports (`test/cases/reports/far-sites-deadlines-are-off-by-its-delay.py`).

**How it showed.** 700 ms from the host, a `PXAT` lock ended about 400 ms early, and values were shown 350 ms past their deadlines.

**Cause.** A node took the host's reading as it arrived.

**Still open. The fix that was tried, and undone** (df31a914). It added half of the route's round trip, or of the proof's age if that is less, up to 440 ms (`fresh/way.go`). At 600 ms in the simulator, the far site trailed by 300 ms, and then by 12. A node leaves that guess out of what it offers a new host, since the later offer wins.

**Test.** `TestOpenAFarSiteTrailsByHalfItsRoundTrip`, and the case.

**Cost.** None in bytes. If the way up is the slower one, a node is ahead by half the difference. No node can measure that without a shared clock.

**What failed.** With the addition alone, a path that fell from 600 to 20 ms left the site 105 ms ahead, since the route's figure lags. Nothing is now added for 1.3 s after readings have begun to come sooner.

At first every node added its way. `TestLeavesHearOfEachOtherOnceASecond` (seed 1) and `TestTheBestNodeTakesNoIslandOverAThinLink` (seed 2, 27 late writes) then failed, and passed without it. Other stamps may only have reshuffled the simulator's losses, but that was not traced.

Limited to round trips of 100 ms or more, it still lost data: in `sessions/closed-pipeline-replaces-other-nodes`, an abandoned write replaced 5 of 5 saved ones, and 0 of 5 on its parent commit.
That is worse than the old bug, so all of it is undone. The bound on an abandoned write probably relies on a clock that trails. A next try should add the way for deadlines only.
