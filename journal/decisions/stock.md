# A stock that cannot go below zero

**Problem.** Both sides of a split gave away the last bed, and the bed board's own test expected "1 overbooked". The remedy is to divide the units into shares (Balegas and others, arXiv 1503.09052). Their replicas spend their own shares. Here a host orders every write, so it can save a take just before a split, and the share's holder on the other side never hears of it.

## Who agrees to a take

Only the last of these was built.

| Option | Verdict |
|---|---|
| The host takes from any share whose holder is in its view | That is the unheard take. |
| A holder lends its whole share to the epoch | After a split it cannot know what was spent, so its side gets nothing. |
| The holder syncs each take first | One more sync, and an old disk forgets it anyway. |
| Asks and grants are writes to the key | No new messages, but three writes for each take, and a retry loop at the app's node. |
| The holder notes a limit in memory | Chosen. |

A limit is the most that one origin will ever have taken from a share. The holder answers an ask with the other origins' limits, and the host counts those as taken. Asks pass through the holder one by one, so the later of two hosts allows for all that the earlier can take. A host has all of its own origin's log, so it knows its own takes exactly. A limit is a total, so a repeated ask does no harm. A host lowers one that it has not used, as after a resent `ATOLL.ONCE`. No clock plays a part in safety.

The take waits among the host's waiters, and then runs as one ordinary op. So IDs, transactions and caches needed no change.

A *settlement* replaces limits. The holder asks for one, and the host calls the roll. Once every known node has answered a round that began after that, all other epochs are over and the host has their takes. A holder that has restarted grants nothing from an older share until then. A share names the boot in which it began, so new shares work while nodes are absent. A mesh with no stock sends none of these messages.

## The state

[Format 6](format-6.md) planned an optional part. It was not needed. A stock is a counter on a fixed base, whose stamp is past any clock's and whose value is the ledger. Totals, versions, watches and the encoding are a counter's. The only new merge code takes the greater of each ledger line. No struct of a key grew.

## Measured

Instructions by Valgrind, for encoding, ordering and applying one write: `SET` went from 15,600 to 15,667 (+0.4%), and `INCR` from 17,712 to 17,803 (+0.5%).

Seven nodes and `redis-benchmark` shared two cores of a busy machine. The app and the holder were 6 ms from the host, and all clients used one key. These are the ranges of three alternating runs, in commands a second. The total was exact afterwards.

| Load | `DECR` | `ATOLL.TAKE`, at first | `ATOLL.TAKE` |
|---|---|---|---|
| 1 client | 72–76 | 49–51 | 46–50 |
| 50 clients | 2,904–3,628 | 241–284 | 1,969–2,280 |
| 50 clients, 16 in a pipeline | 35,754–42,161 | 3,280–3,425 | 21,164–26,622 |

At first a grant woke all of a key's waiters once, as a key's state does in a merge. Those that it did not cover then slept for 250 ms. No test of answers showed that.

## Tests

120 storms passed, with splits, one-way links, crashes, pauses and lost disks. No node ever had a share below zero, and a random node could take all that was left at the end.

| Planted fault | Caught by |
|---|---|
| The host ignores other origins' limits | `TestAStocksHolderAllowsForATakeThatItNeverHeardOf`, and only 2 of 40 storms |
| A holder trusts itself after a start | `TestAStocksHolderGrantsNothingAfterAStartUntilAllHaveAnswered`, and none of 8 storms |
| Limits never fall | `TestAResentTakeHoldsNoStockBack` |

## One ID in two islands

A take or a put counted in each. [Counters](once-in-two-islands.md) take the surplus run back in a tally that is named after it. A stock's note now lists what the run moved in each share, and the correction is a named line of the ledger too (`record/stock_twins.go`).

Giving a take back is safe. Undoing a put lowers a share, so it needs a grant, and the units may be gone.

| Option for a put | Verdict |
|---|---|
| Subtract with no grant | Another island can take the same units. |
| An ordinary take by the host | Two hosts both do it after a cut merge. |
| A named line in any share that has units | Two hosts can choose two shares, and the lines then add up. |
| The host moves granted units into the put's own share, and a named line takes them from there | Chosen, and the only one built. A second host's move changes no total, and its line joins with the first. |

If too few are left, the line takes those, and grows with later puts for as long as the notes last. Corrections end at 48 KiB of ledger, so that they never shut a stock.
The first form took the units from another site when the holder was out of reach, which shifted shares in a merge of two islands of three. It now waits for that holder.

Since 0.5.0 [corrections are sums](once-in-two-islands.md#corrections-are-sums), and what cannot be undone of a put is [a debt](../bugs/doubled-put-overspent-unseen.md).

## A put that two islands spend

A stock is empty, and sites a and b are split. An app sends `ATOLL.ONCE id ATOLL.PUT beds 1`, and then takes one.

- Run 1: it does so at a. The take must succeed, since that share is in reach.
- Run 2: it does so at b. Likewise.
- Run 3: it does so at both. One take must fail.

The nodes of a get the same bytes in runs 1 and 3, and those of b in runs 2 and 3. So no rule keeps both promises.

Giving up the first would keep the second. Every put under an ID would go to a share of one fixed holder, and move on from there by a grant. A trial did that for every put. The case then held, with 12 takes of 12. But three tests failed: a cut-off site got `NOSHARE` for what it had just put, and no put reached its own site's share. It was not kept, since it only trades one promise for the other. The Go client gives each put an ID, so a cut-off site could not use a bed that it had freed, and one dead keeper would stop that everywhere. That client never resends to another island.

## A replaced folder

A settlement did not wait for it. With the only copy of a take on the standby, a restart on an empty disk and the old folder put back, the total was -8.
Settlements now wait until each replaced or forgotten folder is written off. So after a lost disk, a holder that restarts keeps its older shares shut until `atoll forget --lost`.
Waiting only for former standbys would be kinder, but no disk lists them. Discarding the returning tail could lose a saved write, if the host's disk is gone too.

## Testing it as a user

About 80 odd commands went to real processes. Then apps sent every take and put to two nodes through splits, kills and old disks (`client/stock_faults_test.go`). Two more faults came of it.

- A take got `NOSHARE` in one island and ran in another. After the merge a retry got the earlier answer, though the units were gone. The run that did most now answers.
- A total below zero, which a reclaim can cause, stopped a restore.

## A second look at an old copy, and at deleting

Only the second was tried.

| For the take that comes back with its folder | Why not |
|---|---|
| The holder syncs its limits, and keeps those of a standby that has restarted | After a power cut nothing would ever say that such a take had not run, so its units would stay shut. Each take would also need one more sync. |
| A settlement ends the old log, and a later tail is discarded | If the host's folder was an old copy too, that tail is the only copy of saved writes. |
| The ledger ignores the late take | Its ID would still answer that it ran. The total would hide a bed that has two guests. |

In that trial a variable that all simulated nodes shared stood for the settlement's message. The open test's total went from -8 to 0. But the same rule discarded a take that had been answered as saved (`TestOpenASavedTakeThatSnapshotsHadHiddenTakesAStockBelowZero`).
In both scripts every running node has a folder that a power cut before the take would have left, so the stock must open. The returning folder then has the same take in both, and only the replaced folder of the host said whether it was saved. A total below zero is better than a lost write.

A delete could be a take of all that is left, which is safe. But a cut-off site can still put units and take them, holders' limits are totals that outlast the ledger, and no stamp outranks a stock's base. Each needs a generation for the stock. The refusal now says why, and how to empty one.

## Left

- A stock cannot be deleted. That needs every holder's agreement, and a way for a later value to outrank it. Its ledger has a line for each share and origin, and never shrinks.
- A settlement waits for every known node but [idle caches](../bugs/absent-cache-locked-shares.md). One absent keeper keeps a restarted holder's older shares shut.
- A snapshot of a folder looks like the folder after a crash. If the newer one had the only copy of an uncertain take, and is put back later, the total can go below zero (`TestOpenAFolderThatASnapshotHadReplacedTakesAStockBelowZero`). Saved takes exceed the stock only if every folder that had one was replaced so.
- Until the merge, both islands can take the units of a put that ran in both.
- Shares are not evened out.
- The drill and its checker use no stock.
