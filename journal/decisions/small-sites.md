# Small sites that come and go

## The problem

`convoy` has 50 sites, 118 nodes and only 320 writes a second, and one truck leaves or returns each second. On real processes 3 to 10% of its writes were never
saved, 10 to 27% of reads were refused, and writes waited over 12 s. The simulator shows the same with free processors (writes wait up to 19.7 s), so the links are the limit.

In its first 30 s, before the collapse, adverts took 21 Mbit/s on all links together, and the writes 12. The nodes issued 103 adverts a second.
A count of what had changed in each, on four invented fleets of 24 sites, gave about:

| Share | What had changed |
|---|---|
| A third | `NewLosers`, on and off at every keeper in every merge |
| A quarter | The account's epoch |
| A sixth | The account's `Awaits` |
| A tenth | Its `Beyond` |
| The rest | Links, searches and notices: the only news of the truck itself |

## What freshness rests on

I wrote these down before moving anything. A read is right if the node has heard of every old write, what it exempts is the other side's, and what it waives is out of reach.

1. **No node is in a view without its account.** The account is true: the node holds nothing but what the named epoch's host has, and `Beyond`.
2. **An account of an epoch that this node cannot vouch for is a rival's.** No proof counts until that is settled, or its node is across a real split.
3. **What a member holds is listed by some member,** within well under 2 s. Otherwise it would be waived while it is in reach.
4. **A proof does not overtake adverts by much.** A view that shows a return late takes a short break for a real split, and a silence outlasts its link by only 0.5 s. Nothing enforces this but that both share a stream.
5. **Every keeper has followed an epoch, and said whether it is merging, before a backup or a round of freeing goes ahead.** That was a by-product of each account naming the epoch.

## Options

| Option | Verdict |
|---|---|
| Accounts leave the adverts, and go up and down the tree | Not built. It gives up 1, and is the design that [had 13 stale reads in 14,000 storms](accounts.md). To keep 1, a proof would have to wait for every member, so a slow truck would stop all reads |
| Only leaders, the ends of new links and sole holders give accounts | An earlier patch. It passed `convoy`, and read an old value in a script. It gives up 2 for a timer |
| **An account stands for a run of epochs** | Built. 1 and 2 hold as they are written, with "host" for "epoch's host" |
| Adverts get a stream below proofs and the feed | Not built. It gives up 4. To keep that, a proof must count only up to the oldest advert still queued, so late adverts would refuse reads just as now. Only writes would gain. With a quarter of the adverts, none queues for long |
| The larger island takes a side in with no new epoch | Not built, for lack of time to make it safe. The side has followed a higher number, and epochs only rise. Marks, dropped proposals, the clock's settling, stocks, roll calls, lenders and saved debts each take an opening as the sign of a merge |
| **The host invites the side, and only then opens the next epoch of its run** | Built. The island stops for the standby's report and one flood, and no longer for the side's round trip |

## What was built

- **Runs** (`data/epoch/run.go`). A run is the epochs that one host and one standby lead in a row. Its danger is a fork: a node sees the run sealed, takes its accounts for harmless, and the run goes on elsewhere.
  So neither leader continues a run after it has answered another caller, and only a parent that was sealed for this very opening ends one.
  `TestNoRunGoesOnPastAnOpeningThatEndsIt` models that on real electors with lagging views. With the rule taken out, it fails at its 200th seed.
- **`Beyond` leaves out what a side is handing over** after a real split, while that side is in view and lists it. Records that are due or young are listed as before, which keeps 3.
- **`Awaits` is told only after 1 s,** or 5 s for up to 1,024 records, but for the host's. With 1 s for all, a starved run's merges passed it, and those floods began a collapse. **Reminders** are told only if the host has not done so in 1 s.
- **`NewLosers` is gone.** The word goes up the tree and down in proofs. A node says "some" until all its children follow the epoch, which keeps 5. With no host it goes in the tally.
- **Invitations** (`election/invite.go`), for at most 1 s. If the sides' clocks differ, an ordinary call follows, since every wall clock has a vote.
- **A search has a budget** of 3,000 packets a wave for sites that have never had a link.
- **A late request for an advert goes to one other neighbour,** not to all. A returning site gets the island's adverts 1.9 times, from 3.9. Sizes of copies are told over some seconds.
- **A change of tree prolongs a silence only for children that left.**

## What it gained

`convoy` on real processes, on 32 idle cores, three runs of each in turn. At most 3 s were stolen in any run.

| | Before (`e9cf59e2`) | After (`df0fe702`) | Goal |
|---|---|---|---|
| Every promise | Broken in 3 | **Held in 3** | Holds |
| Reads refused | 15, 44 and 12% | 0.19, 0.004 and 0.003% | 0.1% |
| Writes never saved, of 32,000 | 1,439, 9,844 and 857 | 13, 13 and 11 | |
| Write p99 at the host's yard, with that in calm | 6.1, 12.5 and 7.0 s | 61, 69 and 75 ms; 35 ms | 1.5 times calm |
| The same at two far yards | 4.1 to 12.5 s | 178 to 239 ms; 119 to 154 ms | |
| A return is readable everywhere: median | 24, 37 and 11 s | 2.0, 1.8 and 1.6 s | |
| Longest | 59, 68 and 22 s | 6.8, 8.6 and 6.6 s | 3 s |
| Seconds of processor time on the nodes | 1,190 to 1,277 | 1,139 to 1,148 | About 550 |

The two commits also differ by other work. In the simulator, for `convoy`'s first 30 to 36 s, on one seed:

| | Adverts a second | Their Mbit/s on all links; kbit/s on the busiest | Write p99 |
|---|---|---|---|
| Before | 103 | 21; 429 | 1.59 s |
| Runs, losers in the tree, invitations, the search and silence | 22 | 5.0; 121 | 0.46 s |
| With fewer copies, and the host's `Awaits` told at once | 23 | 6.0; 121 | 0.32 s |

I did not measure the parts of a row apart. The simulator takes 5 to 7 s for a second of `convoy`, so it is a slower instrument than the real drill.

## What is left

- **Other fleets still fail.** Of three fresh seeds in the simulator, 101 and 102 kept every promise, and 103 had waits of 5 to 6.5 s and refused 2.7% of reads. Its host changed twice in 4 s.
  A change of host ends the run, so every keeper floods a new account, and links of 1 Mbit/s fill. One call then waited 4.6 s for trucks behind those links.
  Six seeds of 20 and 28 sites had passed while I tuned. Seed 1, the only one run on real processes, passed on a starved machine, but refused 5% of reads.
- **Starved nodes still collapse.** With the first half of these changes, two of three runs of `convoy` on 18 shared cores refused 13 and 51% of reads. Late merges, stalled disks and lapses each change every keeper's advert,
  and up to 128 KiB of adverts queue ahead of proofs. That needs the lower stream, with only each node's latest queued, and with invariant 4 enforced by the proofs.
- **Costs that grow with the fleet.** Each return floods an opening twice, of 2 to 6 KB, which grows with nodes and origins. It also costs about 20 adverts of links and searches, and every node a few new trees.
  At 100 sites the busiest link had 88 kbit/s of adverts in the first 18 s, of which only 10 had trips. 300 sites were not run.
- **`Unjoined` is still in adverts,** so a fleet whose merges fork streams floods that at each return.
- **Repairs outweigh the data,** and the nodes take 10 cores.

## Wrong guesses

- I took the account's epoch for the main cost. `NewLosers` was larger.
- I took a run for ended once its last known epoch was sealed. But the run's own next epoch seals that too, and may be the one that goes on.
- I left out `Awaits` for 1 s and did not look at who times it. A merge's percentage then counted silent keepers as done.
