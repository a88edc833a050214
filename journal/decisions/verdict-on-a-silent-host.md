# A failover does not wait for the slowest neighbour

**Problem.** A node left the view only when its last link had. At 1,000 nodes, two starved hubs kept a dead host in it [for 5 s](real-machines.md).
A link drops after sixteen rounds of pings, and a starved node sends one round in each of its turns.

**Chosen.** The burden of proof moves to the host. If it is alive, it answers the news of a lost link with a new advert, which any path carries.
If two nodes have lost it and none comes, a witness advertises a verdict on the last one. The view is still a function of the adverts, and a later advert undoes the verdict.

| Time to the next epoch: 15 nodes in virtual time, five seeds | Before | After |
|---|---|---|
| Two far hubs run only every 150 ms | 2.15 to 2.25 s | 0.43 to 0.77 s over both rows |
| Every 400 ms | 4.1 to 6.6 s | Nine of the ten took at most 0.46 s |

**Why it makes no second host.** A verdict does what the slow nodes' own timeouts could have done. The standby seals the epoch before another opens.
The old host then needs a new epoch too, and waits for a real split unless the standby or all but one node report. Any node that could stand by for it also passes its adverts on.

**Tests.** `TestSlowNeighboursDoNotDelayAFailover`, and `TestAHostThatOnlyFarNodesReachStaysTheOnlyOne`.
In the second, a live host that only two nodes hear, each every 400 ms, kept writes waiting over 5 s in 4 seeds of 5 before, and 2 after. That is still open.

**Not built.**
- Leaving out a node as soon as most of its links are disowned. It needs no new field, but would move a live host whose advert is a round trip away.
- A timer on each node. Views would differ while the timers ran, and leaves would start theirs last.
- Passing over the host in the election only. Trees would still lead through it.
- More rounds in each turn of a starved node. Its turn may still come seconds late.

**Cost.** One more advert from each witness, and about 20 bytes in it until that host is back.
A slow standby still delays a failover, since only it can seal the epoch. A dead gateway still stays in the view until its last link drops.
