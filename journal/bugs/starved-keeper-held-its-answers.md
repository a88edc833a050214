# A starved keeper held its answers through two elections

**Seen.** `TestSlowNeighboursDoNotDelayAFailover/400ms`: writes through a node that ran every 0.2 to 0.4 s waited 5.09 s.

**Cause.** The node had turned to another keeper, and shows that one's results only once its disk names the lender and the epoch. It began that save when the first results came. A save takes it two turns, and the host changed twice meanwhile. The writes had been saved in 21 ms, and ended uncertain.

**Fix, in part.** A starved keeper names its lender as soon as it turns to it. Only such a keeper does, since a named lender must be met after a crash.

| Over 48 seeds, the longest wait of each | Mean | Over 4 s | Worst |
|---|---|---|---|
| Before the feed's trains and the short passes | 4.04 s | 26 | 5.96 s |
| With them | 4.03 s | 25 | 5.84 s |
| With this fix too | 3.82 s | 22 | 6.01 s |

These count every write, also those that the checker excuses.

**Left.** Each new epoch still costs a save, and the first 2 s go to filling the feed's gap before the node turns away. So other seeds can still fail, and the worst wait is no better.
