# A starved host kept its office

**Found by** a model-run tester of elections (`test/cases/short-outage/starved-host-keeps-office`).

**How it showed.** With the host running for 10 ms in every 410, sound nodes saved no write for 23 s. A starved standby did the same.

**Cause.** After each freeze a leader waits for an ack from after it woke, and it was frozen again before that came. It ran often enough to keep its links, its proofs and its standing.

**Fix.** A node that is frozen for 1.5 s, with runs of under 0.1 s between, lowers its standing. The usual rules then move its duty.

**Test.** `TestAStarvedLeaderGivesWay`.

**What failed on the way.** The first rule took any node that slept longer than it ran. A main site that stalled for 0.5 s in every 0.8 could still save writes, and handed over to a camp behind a thin satellite
(`test/cases/one-host/stalls-move-host-behind-satellite`, by a model-run tester of the fix; `TestAHostThatStallsAndWorksKeepsItsOffice`).

**Cost.** Two elections for each such episode, with the usual hold-down if they repeat.

## A starved node kept a dead host in view

**Found by** a storm. A node that ran only every 200 ms never dropped its link to a killed host, so every view went on electing that host.

**Cause.** A link leaves each stall of its own node out of the peer's silence, and nearly all the time was stall.

**Fix.** Once the peer's neighbours have given it up, stalls of under 1 s count. The whole search must still go unanswered.

**Test.** `TestAStarvedNodeGivesUpADeadHost`.
