# A cache with a failed disk refused its apps while any node was away

**Found by** [the fix that caused it](failed-disk-forgot-what-was-shown.md). In a large mesh some node is always off, so the refusal had no end.

**Cause.** The cache could crash, and start beside the absent node. That one had not heard of the disk, or did not know what the cache had shown since. The next run cannot tell from its own disk that saves had failed.

**Fix.** While the disk works, the node saves whom its next run must meet (`role/member/fallback.go`).

- *Witnesses* are the keepers in view, if any node is absent. The next run meets one, and so learns of a bad disk. A run with a bad disk waits only until those have heard of it.
- *Lenders* are its site's keepers. With a bad disk it shows only their copies, and a run that is reminded must meet them all.

**A wrong guess.** The reminder names an epoch, and I first took its leaders for enough. But the cache goes on in later epochs after a witness has left, and that witness can be the old host.

**Tests.** `TestACacheWithAFailedDiskServesWhileOthersAreAwayAndDoesNotGoBack`, and the cache's third of `TestAnIslandThatCanSaveNothingAnswersReadsWhileOthersAreAway`, which was an open test. The first gives the old value if either list is ignored.

**Cost.** A cache that crashes while a node is absent, and starts among none of the keepers that it had, refuses until it meets one.

**Left.** A witness that left within 4 s of the failure, or before a restart with the disk still bad, is waited for until it has been back once. A keeper saves no witnesses, since it must be able to start as its side's only one. So with a failed disk it waits for each node that was away at the failure.
