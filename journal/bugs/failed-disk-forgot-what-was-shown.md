# A cache with a failed disk went back after a crash

**Found by** [the fix for a cache's crash](crash-forgot-what-was-shown.md), which left it open.

**How it showed.** A cache's disk hung. It went on to show a new value, crashed, started in an island without that value, and gave the old one.

**Cause.** A node that could not save its lenders showed their answers anyway, so that one bad disk stops no app.

**Fix.** It now does so only while no node is absent, and it has advertised its disk for 2 s. Every keeper has then heard of it, and already [reminds such a node](crash-forgot-a-debt.md) of its last epoch. The next run takes that as a loan, and waits for that epoch's host or standby. Keepers save the reminder ahead, in case they crash first. A leaf whose answers wait now asks whether its disk is hung, as a keeper does.

A wait for lenders also ends once that host and standby are forgotten. It had no end.

**Test.** `TestACacheWhoseDiskHadFailedDoesNotGoBackAfterACrash`, at 12 timings. All fail without the fix, and two without the reminder.

**Cost.** A node whose disk has failed, and does not name its present lender and epoch, refuses its apps for 2 s more. While any known node is absent, it refuses until the disk works or that node is back or forgotten. The first write to meet that can end uncertain.

That took back part of an earlier fix, [until the fallback](failed-disk-refused-its-apps.md). In an island whose disks are all full, with a node away, keepers still answer reads but caches do not. The cache's third of `TestAnIslandThatCanSaveNothingAnswersReadsWhileOthersAreAway` became an open test. A read through the cache before the disks filled did not help, since the test then kills its keeper. Letting it answer would bring the old value back: it can crash, and start beside the absent node.

**Failed on the way.** A node first advertised every stalled save that held an answer. A stall that all nodes share then changed their adverts (`TestADiskThatAllNodesShareMovesNothing`).
