# A far site's clock trailed by half its round trip

**Found by** a model-run tester of other systems' bug reports (`test/cases/reports/far-sites-deadlines-are-off-by-its-delay.py`).

**How it showed.** 700 ms from the host, a `PXAT` lock ended about 400 ms early, and values were shown 350 ms past their deadlines.

**Cause.** A node took the host's reading as it arrived.

**Fix.** Stamps keep the clock that trails. Only reads and Unix times add the way: half of the route's round trip, or of the proof's age if that is less (`Node.way`). A read that finds a key due by that time asks the host, which alone ends values. After the host's answer it adds nothing, or a key that is kept alive for 250 ms at a time could never be read 300 ms away.

**Tests.** `TestAFarSiteAllowsForItsWayInDeadlinesAlone` and `TestAFarSiteShowsNoValuePastItsDeadline` failed without it. In the case, a value is shown up to 29 ms late, and no lock ends early.

**Cost.** A far read in the last half round trip of a value's life goes to the host. If the two directions differ, the error is half the difference, which no node can measure without a shared clock.

**Left.** A far site that splits off goes on with the clock that trails, and the merge takes the later one. Deadlines from that split then come sooner by half the round trip.

## The first fix, which was undone

**What it did** (df31a914). It added half of the route's round trip, or of the proof's age if that is less, up to 440 ms (`fresh/way.go`). At 600 ms in the simulator, the far site trailed by 300 ms, and then by 12. A node leaves that guess out of what it offers a new host, since the later offer wins.

**What failed.** With the addition alone, a path that fell from 600 to 20 ms left the site 105 ms ahead, since the route's figure lags. Nothing is now added for 1.3 s after readings have begun to come sooner.

At first every node added its way. `TestLeavesHearOfEachOtherOnceASecond` (seed 1) and `TestTheBestNodeTakesNoIslandOverAThinLink` (seed 2, 27 late writes) then failed, and passed without it. Other stamps may only have reshuffled the simulator's losses, but that was not traced.

Limited to round trips of 100 ms or more, it still lost data: in `sessions/closed-pipeline-replaces-other-nodes`, an abandoned write replaced 5 of 5 saved ones, and 0 of 5 on its parent commit.
That is worse than the old bug, so all of it is undone. The bound on an abandoned write probably relies on a clock that trails.
