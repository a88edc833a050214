# Thin links: the floors that kept a queue standing

**Problem.** The floors of [starved-nodes.md](starved-nodes.md) let a link keep 1.6 times the feed through any delay, and backlog 1.5 times. They were tuned on
fat links. Running the simulator's scripts on 40 seeds each, not 2, showed what they cost on thin ones, and so did one real drill.

| At `af35d1c` | Result |
|---|---|
| `backcountry --role keeper` | Collapsed at the first heal and stayed down: waits of 14.8 s, 69,764 uncertain answers, 19.5% of reads refused |
| Twice what an 8 Mbit/s link carries, 12 seeds | 8 failed the test; those saved 20,000 to 31,000 writes in 8 s, with 3,000 to 6,600 uncertain |
| A host's new address behind the satellite, 480 seeds | 10 had a wait of 4.4 to 6.1 s |

## Causes
A line for each link, two or three times a second (rate, window, bytes in flight, round trip, loss), showed each of them.

| Cause | How it showed | Fix |
|---|---|---|
| A new or moved link began with 4 MB of pacing credit, which an earlier fix had stopped capping | 103 kB in flight 33 ms after a move, on 3 Mbit/s | It begins with two packets |
| The floor is circular: the feed is what the link carried, so 1.6 times that is over its capacity | 10 to 16% loss for seconds, under the 20% that counted as an overflow | A long queue *with more loss than the path has without one* is an overflow. A busy processor adds delay but no loss |
| That standing queue then passed for a longer path | The least round trip went from 14 to 71 ms, the tree moved, and the standby lost the feed | No such conclusion while the floor may be the cause |
| A cut used the delivery rate before one had been measured | 2.5 Mbit/s fell to 0.5, and took 5 s to return | It is at least three quarters of what got through |
| A satellite's rate crept up whenever pacing had paused once | 6.9 Mbit/s on a path of 3 | Beyond 150 ms of round trip, the rate stays near what was delivered, and backlog has no floor |
| Pacing left out IP and UDP headers | By arithmetic: a sixth of a small packet | They count |

## Steps
| | Overload: saved in 8 s (12 seeds) | Uncertain | Satellite waits over 4 s |
|---|---|---|---|
| Long paths start lower | | | 8 of 80: worse |
| Headers, and the bound on a cut | 20,000 to 33,000 | 2,900 to 6,900 | 4 of 160 |
| Overflow by excess loss | 20,000 to 47,000 | 0 to 5,800 | 1 of 60 |
| No opening burst, and no false longer path | 43,000 to 48,000 | 0 to 2,800 | 0 of 120 |

Then one real run with each role passed. The longest wait was 3.6 s with every node a keeper, and 3.2 s by default, where the two heals went from 3.3 and 3.5 s to 2.5 and 2.3.
The price is a slower merge behind a satellite: 7.7 s against 5.2 in those single runs, which were on different machines.

**Wrong guesses.** That the satellite's rate was simply too high: lowering it alone made things worse, since the opening burst still overflowed and the cut
then started from less. And that any link which is pushing may never conclude that its path grew; `TestALongerPathIsNotTakenForAQueue` then got 0.26 Mbit/s.

**Not built.** Measuring capacity from packet trains. A thin feed has almost none, and 30 ms of jitter hides their spacing.

## Second round: one passing run had proved little
Three more runs with each role failed once by default (5.27 s at the new address) and twice with every node a keeper (13.3 and 12.5 s). The overload test failed on 3 new seeds of 10.

| Cause | Fix | After |
|---|---|---|
| A link proved a new address with a ping before it moved. On a satellite that took writes just past their 2.5 s deadline, and a retried compare-and-set then needed a fresh read too | A long path follows at once | Nine new addresses on real processes: 1.8 to 2.0 s and no uncertain answer, from 3.1 to 4.4 s |
| A standing queue still passed for a longer path when the rate was just above its floor | No link that carries the feed concludes that, below 225 ms of queue | Overload test: 0 of 32 seeds fail |
| `backcountry`'s LANs have a round trip of 6 ms, just enough to get repair packets. Fifteen keepers' feeds with repairs are about 25 Mbit/s, by arithmetic, on a medium of 30 | A site's links send no repairs for 5 s after a queue | With every node a keeper: 3 of 3 pass, and the calm p99 is 720 ms, from 1,100 to 2,400 |

**Wrong guess:** that fifteen backlog floors were what filled that LAN. With only those shared, 2 of 2 runs collapsed. I kept the sharing, but did not measure it apart.

A short gap is now resent with the feed. That took refused reads in two merge scripts from 7 to 4 of 360 seeds. In those that are left, a node that was paused for 0.8 s must link anew over a full 3 Mbit/s radio, and its lease ends first.

## Third round: copies of a tail
Random drill 14 waited 10.8 s on a machine that kept up. Thirty reruns stayed under 5.2 s, and 140 simulated ones under 2.5 s. Sixteen at once on 14 cores brought it back one time in eight.

Bytes by class on each link then showed 1 MB/s going *up* an 8 Mbit/s radio for 3 s, while no node had a write in flight. A former standby offered its whole tail every 200 ms until the host held it,
and the host could not take it until its standby's answer came, through that same queue. After the next kill, each change of route resent three sites' whole windows, 2.3 MB in all.

| Longest wait, s; runs that broke the promise | At the drill's 1,500 writes/s | At 1,900 |
|---|---|---|
| Before | 3.3 to 14.5; 3 of 26 | 5.9 to 12.7; 14 of 20 |
| The standby's answers go ahead of requests | 3.1 to 12.3; 2 of 10 | 4.9 to 12.4; 11 of 20 |
| Also, a tail is repeated by its size and ever more slowly, and a window over 64 KiB is asked about before it is resent | 2.6 to 4.1; 0 of 16 | 3.2 to 8.0; 0 of 16 |

Some waits of over 5 s span two faults, and so break no promise. The two parts of the last row were not measured apart.

**Wrong guess:** that freeing a window on late receipts, which was new, had caused it. Ten runs without that were no better. And the first fix alone did little; it stays because the deadlock above needs that queue.
Why the simulator misses it is not known. Its load has a connection for each write, so it recovers from a stall sooner.
