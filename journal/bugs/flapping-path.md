# A flapping radio stopped the healthy side

**Found by** a model-run tester of reads and elections (`test/cases/short-outage/flapping-radio-stops-all-writes` and `-reads`).

**How it showed.** With a radio to two small nodes down for 1.5 s and up for 0.5 s, the main site served nothing for 28 s of 30.

**Cause.** The camp elected a host in each break. No break was a real split, so its records were due at each meeting, and no meeting was long enough to fetch them.

**Fix.** [No second host before a split is real](second-host-before-a-real-split.md). Two sides with hosts stay apart until it is, and until the path has stayed up.
A side that the path starves parts from it.

**Tests.** `TestBothSidesOfAFlappingPathServe`, and long flapping in the storms and random drills.

**What failed on the way.**
- The wait and the hold-down alone left 84 of 473 timings over 5 s, and up to 29 s. Long links outlive each break and carry nothing, and a side with no host keeps rejoining.
- Holding down every flapping node would make second hosts: paused leaders and bridged breaks flap too. So a side with no host is never held.
- Parting counted its own closed links as failures, and never ended.
- Parting after two failures, each seen as a gap in arrivals, left 3 of 150 timings over 5 s. But a full link has such gaps too, and about one storm in 100 had a false split with old reads.
  A test of the queue's length did not tell them apart, and the link's loss rate leaves out outages. A break now needs losses both ways, and an open link three breaks and no queue.

**Cost.** A flapping path counts as a real split, and a merge after it comes up to 3 s later. Of 150 timings, all 50 with a round trip of 100 ms keep both sides under 5 s.
Of the 100 at 300 and 700 ms, 20 do not, and the worst waits 10 s.

## Brief drop-outs kept two hosts for good

**Found by** a model-run tester of the fix (`test/cases/one-host/usable-radio-never-rejoins`). After two real breaks, a radio that dropped out for 0.4 s in every 1.4 never let the sites merge.

**Cause.** Meeting needed 2 s with no failure, for as long as that took. One island outlives far worse.

**Fix.** After 10 s apart, 0.5 s and four round trips are enough. On round trips of 375 ms or more that is no gain.

**Test.** `TestBriefDropOutsKeepTwoHostsApartOnlyForAWhile`. A simulated script was tried at seven timings and dropped: the old code merged in all of them.

## Two short breaks made a second host

**Found by** a model-run tester of the fix (`test/cases/one-host/two-short-breaks-two-hosts`). A camp parted 0.2 s before its radio came back for good, and 18 locks went to both sides.

**Cause.** Every side parted after 2.8 s, though only a long path needs that much time for the election.

**Fix.** A side waits 3.3 s less its longest round trip, and at least 2.8 s. This narrows the window and does not close it:
short breaks that starve a side for longer still give two hosts for 3 s. Giving up a parting when the path returns was weighed and not built, since a flapping path returns too.

**Test.** `TestTwoShortBreaksMakeNoSecondHost`, which fails on one seed in ten without the fix. **Cost.** Up to 0.5 s more without writes behind a short flapping path.

## A side left a path that worked

**Found by** a sweep of 2,000 new seeds: two hosts or old reads in 84000285, 84000325 and 84001866.

**Cause.** In two, a full link lost packets both ways and passed for a flapping one, though it was answering. In the third, a node parted and was left alone.
Its site followed it 2 s later, and closed a working link to their host.

**Fix.** A side parts only from a path that is down now, and a node that is left alone ends its parting.

**Test.** `TestNoSidePartsFromAPathThatAnswers`. The lone node has no test of its own. The three seeds pass with only the view's changes, which leave the messages as they were.

One of 500 more seeds, 85000138, still had old reads; see [the next entry](parting-closed-sound-links.md).

## Two hosts for 3 s after the path had mended

**Found by** [the audit](../decisions/audit-of-jams.md#after-the-last-fixes), after four quick splits.

**Cause.** The parting was blamed, but the hold-down did it. Its 3 s ran from when the view lost a node, and a link that rode out the break had put that off by 2 s. The 2 s of steadiness alone would have been too long as well.

**Fix.** Sides that are apart meet once their path has been up for 0.5 s and four round trips. That rule had begun only after 10 s apart. A meeting that long can fetch what each side then owes.

| From the heal to one host, in virtual time | Before | After |
|---|---|---|
| The audit's four splits, six runs | 1.1 to 2.9 s | 0.6 s |
| A camp has just parted from a 20 ms radio | 3.1 s | 0.7 s |

**Cost.** None showed. Of the grid's 1,024 runs, 39 leave a side unserved for over 5 s, before and after. All have a round trip of 700 ms, where this rule gains nothing.
A first form counted from the path's return even if the view lost the node later. One read then waited 7.5 s, against 5.6.

**Tests.** `sim/quick_splits_test.go`.

**Still open.** In storm 7300019, on one build, a gateway parted just as its radio came back. The site's other gateway kept its links, so the parting failed, and writes waited 8.9 s. Why that one stayed was not traced.

## Can a side that the path starves do without a host?

**Still open.** `TestOpenSidesPartUnderConstantFlapping`: with breaks of 1.5 s and meetings of 0.5 s on 300 ms, 6 of 8 locks go to both sides. The first break drops the link, the first meeting only joins the views, and the side parts 0.4 s before the second.

Two fixes were built and measured, over 120 timings in virtual time: round trips of 20 to 700 ms, breaks of 1 to 1.9 s, meetings of 0.1 to 1 s, for 12 s.

| | Second hosts | Over 5 s with no write | With no read | Longest wait, s |
|---|---|---|---|---|
| As it is | 50 | 9 | 0 | 5.7 |
| Part 0.5 to 0.7 s later | 43 | 13 | 5 | 6.05 |
| Never part, and count each wait from the last meeting | 15 | 26 | 24 | 14.3, or as long as the path flaps |

Neither is kept. The first passes that one test and only moves the edge. The second has a refusal with no end, and still leaves second hosts where a meeting is too short to make a link.

**Why no rule keeps both promises.** Take two runs on a 700 ms path. In one it is up both ways for 50 ms in every 1.9 s, so no break lasts 2 s. In the other it is down for good, but for its first three such moments.
For the first 5 s every node gets the same packets in both, and none of its writes can be answered in time. The second run is a split, and needs a host by then. So the first gets one too.
To refuse in both is to give up the 5 s for any split that begins with a few flaps, and all service for as long as a path flaps.
