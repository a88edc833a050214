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

## Second round: a starved node must get cheaper
A second 32-core machine needed 7,800 processor seconds for `tidewater`, where the usual one needs about 5,600, and failed 6 runs of 6. Confining a drill to 17 cores gave the same picture.
The usual machine drifts too: a fixed loop took 170 to 265 ms within one minute, and 18 cores passed at one time where 19 collapsed half an hour later. So only alternate runs, or two variants inside one run, mean anything.

The profile is flat: caches 40%, keepers 32%, the bench 23%. A line a second from each node showed three things instead.

| Seen | Cause | Fix |
|---|---|---|
| A starved cache still made 300 passes a second | Resting began only at 700 packets a second, and never held an app's command | The loop dozes for four times its lasting lateness, up to 32 ms |
| A site had no write in flight for 8 s, and 13,000 waiting | Given-up writes filled its window until a receipt of the *present* round came, and rounds were shorter than the delay | Any receipt from after they were given up frees it |
| A gateway made 5 to 10 passes a second, with half the mesh behind it | It also served 45 caches | Caches avoid a keeper that relays for other sites |

**The doze and the receipts**, `31cf689` against them, alternately on a machine with nothing else, three runs each; medians with ranges. All twelve runs broke the 5 s promise.

| 55 s of `tidewater`, with a split and a heal | Uncertain, thousands | Calm p50, ms | Reads refused | LAN packets, millions |
|---|---|---|---|---|
| 17 cores, before | 1,366 (700 to 1,875) | 1,786 | 29 to 57% | 9.7 |
| After | 335 (292 to 578) | 447 | 6 to 9% | 8.0 |
| 22 cores, before | 591 (209 to 1,603) | 721 | 5 to 59% | 10.2 |
| After | 127 (110 to 150) | 349 | 1 to 4% | 8.1 |

Inside one run, caches that dozed used 1.88% of a core and the others 2.29%. So it softens the collapse and does not prevent it: with too few processors, no batching carries an open-loop load.

**Sparing the relay** was two pairs of runs on 26 cores, while the machine slowed. Gateways went from 33% of a core to 26 and 29%, and the calm p50 from 148 and 178 ms to 122 and 167.
The p99 and the longest wait showed no gain, and the second pair both broke the promise (5.3 and 5.5 s). I kept it for the gateways' share, and because `ocean` broke at the same place. It costs a relay site's writes one more hop on its LAN:
`district`'s calm p50 went from 37 to 41 ms and its p99 from 90 to 94, on different machines and beside other changes. That is the price of a gain that is not yet shown, so measure both sides again on a steady machine.
The other side is the parent of `b26d4b4`.

**What failed.**
- Huge pages for the whole heap, by `madvise` and collapse: caches used 18% *more*, inside one run. The polling may be part of that.
- Other priorities in the drill. Gateways first and caches last starved the emulator (215 ms late); caches at nice 13 made the generator late. One run each, and the priorities stay.

**Wrong guess:** that the merge filled the radios, since their round trips rose by 100 ms. Counted by class, they carried under half their capacity. The delay was the gateway's own passes.

## Still open
A machine with too few processors still breaks the 5 s promise, first for compare-and-sets in a merge. A cache that gets no processor for 2 s counts as frozen, and then refuses reads until the merge is whole.

**A site's restart on real machines** failed 6 of 6. Caches start in 25 ms, link to other sites, and take their full load over the uplink, while the keepers compete with them to open their data. A start that needs half the
processor time did not cure it. Untried: fewer far links and adverts for a cache that has just started; a keeper that passes jobs on before its store is open. In two runs the host then served over 100,000 reads a second.
Probably it was the only caught-up keeper of its site, which `ChooseKeeper` prefers to one that is still catching up; I did not trace it.

**A stale read under overload.** I started three `lossy` meshes beside `calm`, on other cores. All four stalled, and `calm` had 96 host changes. Its checker found one stale read: `beds:3333`, saved through `pier` at 1312.92 s, was missed by
the cache `port-26` at 1315.28 s. `port-0` had become host by 1314.08 s. I deleted the logs before I saw this. Two readings fit:
- The overload really split the mesh, which the checker cannot know. Then it is allowed.
- The shared disk stalled on the old host and its standby together. `Lease.owed` skips holders with a bad disk, so the new host would not wait for their records. The guarantees do not allow that, and the simulator would not see it, since it takes a failing disk for turmoil.

The second needs a script: hang both leaders' disks just after a save, while the feed to the next host is slow.
