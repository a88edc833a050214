# A resend counted twice if the island had stalled, and not the node

**Found by** model-run testers of counting once. Six cases of `count-once/` had been open since the guard came to [doubt only after a fault](../decisions/doubt-only-after-a-fault.md).

**How it showed.** The host was paused or cut off, or the standby's disk hung. A client timed out and resent its increments, and they counted twice.

**Cause.** A node counted only its own stalls as faults. A slow host was held to look like a satellite. But the node knows the round trip to its host and standby.

**Fix.** It is a fault if requests are waiting, and none has been saved for 250 ms and twice that round trip (`guard/saving.go`). A long queue that keeps moving is none. Nor is an `ATOLL.OUTCOME` that waits for its roll, which the first version got wrong (`TestASlowQuestionIsNoStallOfTheIsland`).

**Test.** `TestAResendIsKnownIfTheIslandSavedNothingForLongerThanItsDistanceExplains` counted twice without it. It also requires that the same wait on a long path costs no increment.

**Cost.** Two readings of the clock and a few atomic steps for each request. For 15 s after such a stall, an honest increment gets `UNCERTAIN` once, if it looks like one that a client of its machine left unanswered in it.

**What failed.** A model-run tester found two losses in the first version.
- An `OK` had come to wait for another site too, so a far site made every write a stall (`count-once/far-site-makes-closed-increments-vanish`). Adding the farthest member's round trip then let one satellite site hide a stall of 1.2 s (`count-once/far-site-hides-a-stall-from-a-resend`). Now only the nearest outpost's is added, on caches and on keepers that wait for it. `TestAWritesTripHasOnlyTheSiteThatItsOKWaitsFor` bounds it both ways, and saw 580 ms allowed for a write of 110 ms.
- That alone left the case broken, 3 of 3. A paused host loses its short links first, so the route went over the satellite and back, 1.16 s. A keeper's trip now grows only with a new proof (`TestADetourToAPausedHostDoesNotLengthenAWritesTrip`). A cache's still follows its view.
- A script that sends `INCR` and closes was taken for a client that gave up. The next such script was refused, left that unread too, and so renewed the doubt without end (`count-once/closed-increments-vanish-long-after-a-stall`). A client that closes within 50 ms now wants no reply. The island's stall leaves it out, and any doubt passes through only three such. `TestAStallOfTheIslandCostsScriptsThatWantNoReplyNothing` and `TestScriptsThatLookLikeAResendDoNotKeepItsDoubtAlive` failed before.

**Option that lost,** on paper. Learning the usual time of a write needs no routes. But a node whose only writes so far have met stalls would take those for usual.

**Left.** The cases with no fault have their two runs in the decision. `count-once/increment-resent-to-another-node` has these. A client sends `INCR beds` to a node, which is killed once the host has it, and another node then gets `INCR beds` from that address. In one run the reply had left the first node, and the second is a new call. In the other it had not, and this is the resend. Every node that is left has had the same packets, and the total must be 2 or 1. Only a refusal suits both. That takes every client's address and digests at the host, for each increment, and was not built.
