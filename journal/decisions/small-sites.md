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
