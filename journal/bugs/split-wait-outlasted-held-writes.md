# A plain split made writes wait over 5 s at 400 nodes

**Found by** drills of `tidewater` at half load: 4.8 to 5.7 s, where 0.2.0 waited under 2 s.

**Cause.** The side without the standby waited 2.3 s from its view's loss, which comes 0.8 s after the cut. Writes that it had held ran out of time at 2.5 s, and their retries took 2 s more.

**Fix.** The two waits overlap. The last proof dates the break, and the side elects 2.2 s after it. So that no path is missed for that, probes hurry after a loss, and a lost peer's probe counts as contact for a while:
it comes half a round trip before any answer. A handshake with a node that is in the view no longer prolongs a search (storm 310500846, a wait of 10 s).

**Test.** `TestASideElectsAsSoonAsItsSplitIsReal`. In virtual time, a split of `district` stops writes for 2.35 s, not 3.1 s.

**What failed on the way.** Two hurried rounds in a mesh of 60 nodes made more writes late after a gap before a satellite. With over 12 absent nodes there is one.

**Cost.** A break or a pause of the leaders of 2.2 to 3 s, which is a real split, now gives a second host, and the sides then stay apart for 3 s. So does a break of 1.8 to 2 s that ends on a satellite.
In a large mesh a round of probes is bound by its rate, so a lone pair that could bridge the break has 1.3 s to meet, not 2.3 s.

## What it broke

A model-run tester of this fix found two breaks of just under 2 s that now give a second host, with locks granted twice and reads up to 4.7 s old. Both are [fixed](short-break-gave-two-hosts-again.md), by a wait of 2.45 s.
