# 400 processes on one machine: why the mesh collapsed

**Problem.** `tidewater` took 15 s to form, and fell over within a second of the load, with 12,000 false link drops.

All runs here are single ones, of `tidewater` cut to 8 s and 218,000 keys unless they say otherwise. Most shared the 32 cores
with 4 to 10 cores of other work, which moved the waits tenfold, so only large differences mean anything.

## What it was, in the order found
| Cause | How it showed | Fix |
|---|---|---|
| The emulator's workers slept on the media's locks | Packets were up to 5.9 s late while it used 2.7 cores and 20% of the machine idled | A spin lock. The next run carried the whole load for the first time. |
| 7 of 12 gateways fell to one worker | By arithmetic on the site sizes | Nodes are dealt out by rank |
| Delay was taken for death | 862 drops in the start alone | Grace after lag, and for a peer that is still heard: 162, before the emulator was fixed |
| Every advert made every node a new view and tree | Under overload, 3.5 of the caches' 11.8 cores | Rounds slow down in a storm and on a late node, and LAN costs rise slowly |
| The kernel queued threads on a few cores | 400 runnable, and 22% idle | Priorities, and four cores to choose from for each node |
| Backlog took processor delay for a queue | In the full run, 11 MB took 9 s for one hop, and reads were refused. In virtual time, 0.7 Mbit/s | A floor of 1.5 times the live rate: 25 Mbit/s |

**Wrong guesses.** That the emulator's eight workers were saturated: they were asleep. That packets were too many: the load needs about
220,000 a second, and the cost is the wake-ups, each on cold caches. The profile is flat.

## Placing threads
Write waits in ms, on a machine with nothing else on it:

| | p50 | p99 | Cache reads, p50 | Idle cores |
|---|---|---|---|---|
| Priorities only | 357 | 1,506 | 243 | 6.8 |
| One core for each leaf, two for each hub | 79 and 82 | 168 and 191 | 10.9 and 10.4 | 5.3 and 5.1 |
| Four cores each, spread over the machine (kept) | 71 | 215 | 9.6 | 3.6 |
| The same, with longer batches and huge pages for the heap | 63 | 130 | 7.8 | 5.4 |

Reserving seven cores for the bench changed nothing. With single cores, another program that takes one starves all that are on it, so four stay.
Huge pages were a throwaway patch, not measured apart from the batches, and not kept.

## Acks for a cache
Longer ack delays alone would slow the recovery of a lost read. So a read is a *question*: its answer carries the ack, and it is repeated
after one round trip. Other packets wait for the next question. In virtual time that is 1.04 packets a message, and a p99 of 9.4 ms on a
LAN of 3 ms with 2 ms of jitter. It costs one byte a packet, and a lost write waits up to 8 ms longer if no read follows it.

## Failover, and the hubs' traffic
Slow beats for leaves would leave a dead host in the view for over a second, and so would not do alone. With the hubs as witnesses,
idle and far links are checked in 48 ms. On `district`, write outages at a kill, a freeze and a kill were 0.60, 0.70 and 0.69 s, from 1.05 s.
From the first link's drop, views change in 65 to 80 ms, and the epoch opens 40 to 90 ms later. Most of the rest is the 283 ms timeout inside the site.
I left that, since a shorter one would turn shorter stalls into host changes.

The costs: a dead leaf stays in views for 1.3 s, a split of 400 nodes is seen 30 ms later, and after lag a dead peer is found up to 1.5 s later.

## Gathering between sites
At 1,000 small writes a second on a radio, gathering cut 1,431 packets a second to 759, but raised the p99 wait from 16.7 to 27.2 ms (on a tunnel, 44.6 to 69.4).
A repair is as long as its longest symbol, so the byte budget bought fewer. With three times the share for such packets: 881 packets, 19.8 ms (50.6), and 8% more bytes
than at first. On a LAN, riding repairs now cover at most four packets, since under overload they took half a core. That moved the p99 at that rate from 4.3 to 7.3 ms.

## The full scenario
Two runs. Both broke `short-outage`, and held every other promise.

| | Before the backlog floor | After |
|---|---|---|
| Merges visible after | 23.5, 52.2 and 24.6 s | 8.7, 7.6 and 9.9 s |
| Write outage at the host's kill | 3.54 s | 1.69 s |
| At the last heal, of four islands | 13.2 s | 11.6 s |
| Reads refused | 1.95% | 0.093% |
| Load and emulator late, p99 | 9.0 and 3.3 ms | 4.0 and 1.7 ms |

The second also had a shorter grace for doubted links. What is left at the last heal is not explained. Compare-and-set writes at `base` went through
just after its keeper had merged the largest parcel, and the farthest sites got three parcels one after another.

## What the tests show
With the grace taken out, the tests of stalls and of a repeated false drop fail. The backlog test failed before its fix. The tests of a peer that falls behind, of a feed
on a busy receiver and of storms on slow nodes pass without the grace and the live lane's regrowth too, so they guard the outcome and do not prove those two.
Slow beats also gave a leaf's link so few round trips that its cost settled 9.5 s after the start, and broke the calm of `TestTwelveSites -full`. Pongs now count towards the least.

## Not measured apart
Resting the loop (`internal/node/rest.go`), putting off the alarm and the limit on pongs went in
beside other changes, while the machine was too noisy to show a few percent.

## Later full runs
`1c5f53c` stalled in a merge and never became identical. `eaa010e` mended that, and still had 10.45 s at the last heal. Resending a merged epoch's own
batches apart from the backlog brought that to 1.25 s, and `8447f7d` passed, once. Its calm p99 was 514 ms, against 294 at `1c5f53c`. I have not found out why.
