# A node that is short of processor time must slow down, not fall off

**Problem.** On a fresh 32-core machine, `tidewater` failed 3 runs of 3 at `c73dd46` and again at `e670733`, with waits of 15 s. On twelve real machines it
failed in the same way. Each time the first heal started it, and one or two sites then stayed behind for minutes. The simulator, where processors cost
nothing, merged the same load in 2.4 s. Profiles were flat.

What found the causes was a line from each keeper twice a second: its loop's passes, its processor time, and each link's queue, rate and window.

| Cause | How it showed | Fix |
|---|---|---|
| Delay was taken for a full link | In the simulator, up to 160 ms of wandering delay on an empty link gave a p99 of 1.0 to 1.6 s | Only an overflow takes a link below the feed's rate: 0.19 to 0.22 s |
| A stall of 300 ms at a merge cost a node its exemption | A cache refused reads for the whole merge, and its compare-and-sets waited 6 s | It takes 2 s |
| An import let the loop have one read for each of its turns with the lock | 4 passes in 500 ms | The two take whole turns |
| Pacing saved up only 5 ms | At 8 passes a second a gateway sent a third of the feed, and turned it off for its neighbours | A late step sends what it missed |

The last three close a circle: a neighbour that falls off gets a parcel, whose import slows its own loop.

## Options that were measured
On twelve machines of 8 cores, each running a quarter of `tidewater` that nearly filled it. Medians over the machines, one run each.

| | Cores used | Write p50 | Write p99 |
|---|---|---|---|
| The loop rests 1 ms | 7.3 | 55 ms | 198 ms |
| It rests 4 ms (kept, when wake-ups are late) | 7.0 | 55 ms | 135 ms |
| 1 ms, and a site's caches are shared among its three keepers (`2960c3a`) | 7.3 | 60 ms | 170 ms |
| 4 ms, and shared | 7.1 | 60 ms | 160 ms |

**Wrong guess:** that the gateway's one loop was full, since it served all its site's caches. Sharing them out tripled the wake-ups and syncs, and the real
machines failed as before, with no keeper above 60% of a core. I took it out.

**Also wrong:** the first of these runs on real machines sent all apps' traffic through two machines, and one dropped 1.2 million packets in its own tunnel.
Clients now run beside their nodes, but for the site that loses power.

## A cache that changes sides
The independent check found that such a cache served values older than its former host's writes. The choice was to narrow the promise or to refuse.
I refuse: the promise is 2 s or an error. The price is that this cache serves no reads until the islands merge.

## Still open
A second 32-core machine needed 7,800 processor seconds for `tidewater`, where the usual one needs about 5,600. There it failed 3 of 3 at `af35d1c` and 3 of 3 at `a2a63f5`, with the load generator late.
The 18 violations that were printed are all compare-and-sets on caches, with most of the wait before the write was sent. So their reads were probably held or refused while the merge ran, 11 to 18 s.
Nothing has been tried against that. Confining a drill to about 22 cores should reproduce it.

`ocean` on thirty machines broke at the host's kill; [fan-out.md](fan-out.md) has what came of that.
