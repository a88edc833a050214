# An OK at the host's site waits for another site

## The problem
The host, [its standby](standby-place.md) and the keeper that answers can share a site. If that [froze or was lost](../bugs/frozen-holders.md) just after an `OK`, the others served without the write.
Other sites' writes were safe already, since their own keeper has them before it answers.

## Options

| Option | Result |
|---|---|
| A standby at another site | Not built again. Every write of every site would cross one link, which would pace the island. The side with the standby goes on at once, so each short break of that link would move the host. |
| Hold the `OK` until another site has the write, and else answer `UNCERTAIN` | Built and run. One value of 64 kB on 128 kbit/s stopped the host's site's writes for 6.1 to 6.3 s (`TestALargeValueCostsAThinLinkOnlyItsOwnTime`). That breaks the 5 s with no fault. |
| The same, until the other site's lease has ended (2 s) | Built and run. The host's site waited 1.5 to 2.0 s beside a slow or crowded modem, where three tests allow 1 s. It closes no more in kind: a site whose lease has ended serves again once the split looks real. |
| The same, for at most 0.8 s | Chosen. It allows for a satellite. |

To *know* of a write is not enough. Proofs already name it ahead of the feed, and a site that refused until it had all that was named would serve nothing in any split that follows a full link.

## Why no limit closes it
Let the host's site save faster than its link carries, so that some confirmed write has not crossed. In one run the site then freezes, and in the other the link is cut. The far site gets the same packets in both, and must serve in the second. So either the link paces the host's site, as in the second row, or the first run has an old read.

## How
The nearest ready keepers of two other sites, the outposts, send up the ranges that they accept. The host passes them down within its site. Two, so that the loss of one holds up no write, and not all, so that the messages do not grow with the mesh.
An outpost speaks once it has the batch in memory, since the batch is on two disks already, and syncs it within 25 ms. Chores do not wait. An `OK` never waits past its deadline, since the write is saved either way.

## What it did to tests
Scripts that built a backlog by writing one value after another were now paced by the link, and so built none. Most went on passing. `burst` in the simulator and `keep_busy` in the cases now go on without the `OK`, at their old rates.
