# Each keeper that restarted began the wait for a split anew

**Found by** [a sweep of storms](last-sweeps.md), seed 310200278.

**How it showed.** Three keepers died, two came back and died again, and then the third came back. Writes waited 5.2 s.

**Cause.** A node that has just started counts every absent node as missed from its start. So it waited 2.2 s, though the caches beside it had missed the same nodes for longer, and were about to open an epoch.

**Fix.** A member tells such a caller, in its report, that it has missed them for a real split, with company and with no host (`election/vouch.go`). If both have the same members, the caller does not wait again. The script now waits 4.55 s.
This adds no host: that member would have opened an epoch by then, and the keeper would have taken it over at once. The caller still looks for the others for 1.5 s, since it may have the only way to them. Its reads wait as before. The word needs level 2.

**Tests.** `TestKeepersRestartInQuickTurn`. `TestAKeeperThatRestartsBesideALoneNodeWaitsForItsOwnSplit` fails if a node that has been alone may give that word.

**Cost.** Eight bytes in such a report.

**Still open.** In a split, each keeper that starts and outranks the last takes its own 1.5 s. Three in rising rank, 1.4 s apart, stop writes for 5.7 s (`TestOpenKeepersReturnToASplitInRisingRank`). Leaving the call with the keeper that has done its search would end that, but changes every start of a mesh, and was not tried.
