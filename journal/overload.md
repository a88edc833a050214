# The standby holds the host back

**Problem.** On two cores, a load past the write capacity cost three epochs and 2,452 uncertain answers
(`TestLoadPastTheWriteCapacity`). Proposals outrank the feed on the link to the standby, so the standby never
saw its batches come back, its tail reached 64 MiB, and it reported a bad disk.

**Options.** Put proposals and feed in one class, which slows every proposal in calm; slow the host for any
lagging node, which lets one thin link throttle the mesh; or slow it for the standby alone.

**Chosen: the last.** The host stops proposing while 256 KiB of feed waits for the standby's link, and the standby
withholds its confirmations while its tail is a quarter full. Requesters' windows then fill, and apps get
`TRYAGAIN`. The test passed on two cores afterwards. Other nodes that cannot keep up are taken off the feed and
get changed keys.

## Not solved: a full link between host and standby

**How I knew.** Random drill 14 broke `short-outage` (12.5 s, 36,375 uncertain answers). A second run of that seed elected
another host and passed, which proves nothing. The failing run had the host alone at its site, behind 8 Mbit/s.

**To repeat it:** that drill's sites with 16 GiB at `pier`, 2,600 writes/s, `pier` split off from 1 to 6 s, `mill-0` paused at 7 s
for 2 s, and `base-1` killed at 10 s. About half the runs fall from 2,400 saved writes a second to under 200, and stay there.

**What byte counts by message kind showed.** Each write crosses that link twice, as a proposal and in the feed, 400 kB/s each.
After a fault the feed to the standby lags and is turned off. That empties the queue which holds the host back, so proposals take all
800 kB/s, and the answers, now on spare capacity, get none. Meanwhile requests going up triple, with 1.5 MB queued. I take that for
resent windows and carried states, but did not count them apart.

**Tried, all in `86fee30`, and removed.** Runs were a few each, and none of these ended the collapse:

| | Saved a second, at the end |
|---|---|
| Nothing | 54 |
| The host waits while the standby has not shown a 500 ms old batch | 0 |
| A request window that halves when answers are slow | 0 to 2,500 |
| Both, and the feed to the standby is never turned off | 0, 22, 876, 1,890, 1,986 and 2,398 |

**Wrong guess.** That one queue was to blame. Next I would let the standby apply its own tail when told that it is committed, which halves
the link's load, and have relays drop requests that their senders have given up.

## Reads that cannot be answered

A full-size run that lost its cores to other work never recovered. By reading the code, not a profile: a stale keeper tried each of up to
65,536 waiting reads at every step, and a cache that distrusted its keeper sent each read again every 20 ms. Such reads are now parked,
and one probes. I have not repeated the starved run.
