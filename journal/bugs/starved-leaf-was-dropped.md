# A leaf was dropped under a load that all nodes shared

**Found by** the simulator, once other fixes had changed the order of its events. In 0.4.0 it shows on 2 of 7 seeds.

**How it showed.** With 72 nodes on one slow core, the hubs dropped one leaf, which then took seconds to return.

**Cause,** by reading. A long grace stretches each search, so fewer links are counted as late, and the grace for a shared load lapses. What was left equalled the latest answer so far, with no room for a later one.

**Fix.** It is twice that. Of 32 runs, 2 dropped a leaf before and none after, which is too few to prove much. A dead leaf stays in the view longer, but only while others take over 0.4 s to answer.

**Test.** `TestLoadThatAllNodesShareChangesNoMemberHostOrRole`.

**Cost.** That longer stay.
