# A starved run of `tidewater` seemed to give wrong answers

**Found by** the drill's checker, in one run of three on 85fe3df4. On 0.4.0, `starved-surge` had once done the same.

**How it showed.** The virtual processors waited 870 s for the physical machine, and writes waited up to 16.6 s. `one-order` broke 465 times, `session-forward` 10 and `fresh-reads` 5,042. That record was not kept.

**Repeated** on 18 and on 19 cores, with other work on most of them: 11, 19 and 353 violations, and then 57, 18 and 697. Each one that the reports listed led to an answer at a site that had just been cut off, and whose keepers had left the feed before that. Such a site may serve what it has. The checker believed that its keepers held writes which their logs show they did not.

**Cause.** Two faults of the checker.

1. It took a keeper to serve through another only if its role was `cache`. One that has left the feed goes on saying `keeper`. So its reads passed for proof of what its own copy held. A busy node also answers for its status seconds late, where 0.5 s was allowed.
2. It took every keeper to hold a write after 30 s, unless its last read had been through another. A starved site that had refused all reads for two minutes had no such read.

Nine nodes on an idle machine show the first: a thin link and then a cut gave 365 and 495 violations. The same record gave none once the detours were known.

**A wrong guess.** I first thought that the emulator's own stalls had made real splits that the checker knew nothing of. Four drills of 32 nodes stopped single nodes, groups, the emulator, or all of them, at random for up to 3 s. Writes waited, and no answer was wrong.

**Fix.** `ATOLL.STATUS` counts the starts and ends of such detours, and the drill places each between the question before it and the answer after it. That replaces an excuse of 30 s for every restarted keeper. A keeper that is on a detour as a split begins was then judged as a cache. That forgot too much, and [has been mended](../decisions/second-reading-of-0.5.md).

A real fault here would be a node that goes back on what it showed through another. So the checker now holds every answer about a counter to the highest total that its node has shown, on any connection. Before, it held only increments to that, and only after a detour.

With both faults mended, a run on 19 cores collapsed as before, and broke only `short-outage`. One on 16 cores ended at the kill, since its nodes agreed on no host. The first record is gone, so its cause is inferred from the repeats.

**Test.** `TestADetourIsKnownByItsCountAlone`, two stories in `caches_test.go`, and the drill `thin-then-cut`.

**Cost.** None. The waits on too few cores are real, and stay in the known issues.
