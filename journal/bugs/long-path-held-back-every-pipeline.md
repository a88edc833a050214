# A long path held back every pipeline

**Found by** running `TestALongPipelineIsAnsweredInTimeAndCountsOnce` over and over. It failed 22 of 30 runs, and none of 5 with the last release.

**How it showed.** Behind a path of 600 ms, `redis-cli --pipe` got `TRYAGAIN`, and a pipeline on an idle node saved only 1,000 to 3,200 increments.

**Cause.** A keeper's window came on once answers took a quarter of a write's time, which is 600 ms, with or without a queue. Its size is the rate of recent answers, and that of an idle node is nil. So each burst began with 4 KB, and doubled every round trip.

**Wrong guess.** That the test was starved. The same counts of errors came again and again, which starvation would not give.

**Fix.** Answers must also take 0.3 s longer than the path. Nothing changes on paths of up to 0.3 s.

**Tests.** `TestALongPathWithNoQueueHoldsBackNoBurst`. The test above passed 16 of 16, and its later pipelines saved 4,500 to 48,000.
