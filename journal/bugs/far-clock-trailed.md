# A far site's clock trailed by half its round trip

**Found by** a model-run tester of other systems' bug reports (`test/cases/reports/far-sites-deadlines-are-off-by-its-delay.py`).

**How it showed.** 700 ms from the host, a `PXAT` lock ended about 400 ms early, and values were shown 350 ms past their deadlines.

**Cause.** A node took the host's reading as it arrived.

**Fix.** Stamps keep the clock that trails. Only reads and Unix times add the way: half of the route's round trip, or of the proof's age if that is less (`Node.way`). A read that finds a key due by that time asks the host, which alone ends values. After the host's answer it adds nothing, or a key that is kept alive for 250 ms at a time could never be read 300 ms away.

**Tests.** `TestAFarSiteAllowsForItsWayInDeadlinesAlone` and `TestAFarSiteShowsNoValuePastItsDeadline` failed without it. In the case, a value is shown up to 29 ms late, and no lock ends early.

**Cost.** A far read in the last half round trip of a value's life goes to the host. If the two directions differ, the error is half the difference, which no node can measure without a shared clock.

## In a split

A far site that split off went on with the clock that trailed. At 600 ms, its deadlines came 300 ms sooner after the merge, and its write lost to one that was made up to 300 ms earlier.

Each node now keeps the way from its last proof (`Clock.Way`), and adds it to what it offers a new host, and to what it saves. So only a host's clock steps forward, and no follower's is ahead of its host's. An offer from across a link trails by that link again, so a host that stays is not pushed on by its members' guesses.

After the merge, the far clocks fall back by only 10 ms a second. My first plan would have added the whole way on top, and a quick second split would have put the site ahead. So a node takes off the lead that it still has over its host's readings.

**Tests.** `TestADeadlineFromAFarSitesSplitKeepsItsTime`, which was an open test, and `TestTheLaterWriteWinsAFarSitesSplit`. Both hold to 20 or 100 ms.

**Cost.** If a link is faster towards the far site than back, that site is ahead in a split by half the difference, and the merge keeps the later clock.

## The first fix, which was undone

**What it did** (df31a914). It added half of the route's round trip, or of the proof's age if that is less, up to 440 ms (`fresh/way.go`). At 600 ms in the simulator, the far site trailed by 300 ms, and then by 12. A node leaves that guess out of what it offers a new host, since the later offer wins.

**What failed.** With the addition alone, a path that fell from 600 to 20 ms left the site 105 ms ahead, since the route's figure lags. Nothing is now added for 1.3 s after readings have begun to come sooner.

At first every node added its way. `TestLeavesHearOfEachOtherOnceASecond` (seed 1) and `TestTheBestNodeTakesNoIslandOverAThinLink` (seed 2, 27 late writes) then failed, and passed without it. Other stamps may only have reshuffled the simulator's losses, but that was not traced.

Limited to round trips of 100 ms or more, it still lost data: in `sessions/closed-pipeline-replaces-other-nodes`, an abandoned write replaced 5 of 5 saved ones, and 0 of 5 on its parent commit.
That is worse than the old bug, so all of it is undone. The bound on an abandoned write probably relies on a clock that trails.
