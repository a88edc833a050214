# The last audit

A model that wrote none of the code checked the promises of the brief, of its list of promises (the IDs below) and of the [guarantees](../../docs/guarantees.md). It recorded real processes that were killed, paused, cut off, restarted and given old or empty disks under load.

**In 1,468,555 answers of the final code, no saved write was lost, and no read was stale or went back.** One repeated ID ran twice in a merge, as the manual allows, and one node saved nothing for 5.8 s among four splits. The check is short: CI left it six minutes on that code, for eight runs.

The tools were [the audit](../../test/audit/README.md) and the Python recorder that came with the list. [The patch](last-audit-of-the-round.patch) gives the recorder loads, faults and checks for what is new. Eight falsified records each failed one of those checks. No seed had been used, and no run was repeated.

## Promises

These count tests on the final code. One answer can be in several.

| Promise | IDs | Audit | Recorder | Verdict |
|---|---|---|---|---|
| One host in an epoch, with a standby | B4, B6, B7 | 637,940 | 52,489 | Held |
| One host in a connected island | B1 | 155,280 | 46 | Held |
| The top node is host | B2 | 1,423 | 2,473 | Held. Missed in an earlier run: finding 3 |
| One order of writes; conditions act on the latest value | B3, A5, A11, A52 | 125,588 | 149,249 | Held |
| A saved write survives | B5, A1, A2 | 478,787 | 150,897 | Held |
| A refused write never shows | A3 | 2,519,985 | 79,802 | Held |
| One send counts once | A4 | 1,994,087 | 12,230 | Held |
| A connection's writes keep their order, also after a doubt | A6 to A8, A23 | 24,918 | 11,065 | Held |
| An answer within 2.5 s | B8, A10 | 1,725,106 | 557,936 | Held |
| Writes stop for at most 5 s | B12 | 11,221 | 437 | Held for single faults. Finding 2 |
| A mesh at rest refuses nothing | B16 | 98,138 | 43,351 | Held |
| A read is at most 2 s old | B11, A13, A14 | 473,538 | 273,497 | Held |
| A session reads its writes, and never goes back, also by token | B9, B10, A15, A21, A96 | 452,681 | 299,269 | Held |
| Nor does a node | A16 | 342,902 | 340,644 | Held |
| A lone node refuses | A18 | 691 | 0 | Held |
| All nodes agree within 30 s | B13, A34 | 1 run | 7 runs, 71,335 keys | Held |
| The later write wins | B14, A37 | 12 | 292 | Held |
| A loser is listed, and a replaced value is not | B15, A35, A39 | 51,210 | 29,625 | Held |
| Restores and dismissals last | A49, A50 | 2,230 | 0 | Held |
| Transactions and `MSET` show whole | A17, A61, A63 | 86,613 | 13,698 | Held |
| An ID counts once in the end | A28 | 15,277 | 7,867 | Held |
| A repeat gets the first answer | A26 | | 3,715 | **One did not:** finding 1 |
| Outcomes are true, and settle | A31, A32 | 23,926 | 574 | Held |
| Deadlines | A56 to A58 | 49,488 | 3,505 | Held |
| Stocks | A71 to A73 | 22,650 | 1,191 | Held |
| Collections lose no member | A66 to A69 | 476,391 | 1,026 | Held |
| Streams and groups | A75 to A81 | 438,636 | 13,417 | Held |
| Scans | A55 | 1,220,617 | 639 | Held |
| Watches and keyspace events | A83 to A86 | 1,850,240 | 17,245 | Held |
| Messages | A87, A88 | 296,001 | 22,461 | Held |
| Rights and revocations | O16, O18, O25, O26 | 3,649 | 46 | Held |
| A polite stop fails no write elsewhere | O4 | 52,592 | | Held |
| A saved job is taken, waits or is in `ATOLL.POPPED` | [Lists](../../docs/lists.md) | | 12,794 | Held. 1,438 deliveries were repeats, each in another epoch and across a split |

## Findings

1. **A repeated ID ran again just after a heal** (seed 94214). Half of a large site had its own host, which saved an `ATOLL.ONCE … INCRBY`. The repeat came 0.12 s after the heal, through another cache of that half. The other side's host ran it, and its answer counted both. The final total has one. [Retries](../../docs/retries.md#when-it-runs-only-once) allows that "while a merge is unfinished", and the checker does not. The guarantees' *Once* does not name the exception. The merge takes back only increments and stock commands, so another command would stay doubled.
2. **A node saved nothing for 5.8 s** (seed 94201), while four different splits followed each other in 5 s. The audit prints such a gap apart, and the known issues admit it.
3. **The top node was not host for 17 s after a heal** (seed 94115, before the last mends). It was a site by itself, and had been cut off three times in 45 s. All nodes named one other host. That fits the hold-down of a node that keeps coming and going, but no log says so.
4. **Two outcomes stayed `UNKNOWN`** (seed 94112). That was my mistake: my episode put back old disks, and did not write off the lost folders, as the manual requires. With that step added, all later runs settled every ID that was asked.

## What was reached

Runs marked * used the same source built with `go build -cover`, to show which lines ran.

| Aim | Evidence, on the final code |
|---|---|
| Hot counters with roaming sessions | 120,947 increments of three keys by about 100 sessions. In the run that shows its lines, states were put off to a batch's end, and increments gathered. Each total lay between the saved ones and those plus at most 55 whose fate stayed unknown |
| A large site's shared keepers | With 43 caches, stopping two of the keepers in turn held up two groups of caches with none in common. The third is the gateway, and held up all |
| Spares' logs written once | All six spares that were killed had a guard that said so. Such logs were opened again, and nine keepers had each saved `MSET` |
| `meta` by sectors | It ran in the mesh of 52 nodes, where the file has several. One keeper was killed and restarted there, and no node logged damage |
| Blocked pops | 10,289 jobs were taken, and 39 of the 48 blocks of `put_back.go` ran. Three were only in `ATOLL.POPPED`, each from a node that was killed |
| Listings as three islands merge | 13,721 listings. None had a replaced value, or dropped a loser |
| Resumed parcels | Six resumed at chunks 10 to 18, by the nodes' logs |

## Runs

| Seed | Nodes by site | Load and faults | Answers | Result |
|---|---|---|---|---|
| **The final code** | | | | |
| 94201 | 7, 5, 3 | The audit's episodes | 865,830 | Passed, with finding 2 |
| 94211 | 4, 4, 3 | Hot counters and jobs; splits, an old disk, kills in pairs | 87,858 | Held |
| 94212* | 4, 3, 3 | A three-way merge, and a cut parcel | 44,423 | Held |
| 94213* | 4, 4, 3 | 0.7 MB a second; killed spares, an empty disk, a pause | 53,475 | Held |
| 94214* | 46, 3, 3 | A large site halved, cut off, and its keepers stopped | 103,645 | **Failed:** finding 1. Its clients lagged 1.9 s in all |
| 94215* | 4, 4, 3 | Hot counters and jobs; overlapping faults, an empty disk | 98,295 | Held |
| 94216 | 5, 5, 3 | All 13 loads; a one-way link, restarts, a cut merge | 129,756 | Held |
| 94217 | 5, 4, 3 | Hot counters and jobs; a pause, every node killed, a split | 85,273 | Held |
| **Before the last two mends** | | | | |
| 94101 | 7, 5, 3 | The audit's episodes | 1,014,819 | Passed |
| 94111* | 4, 4, 3 | Hot counters, jobs and listings | 89,474 | Held |
| 94112* | 4, 4, 3 | Spares, old disks, a cut parcel | 43,633 | **Failed:** finding 4 |
| 94113* | 38, 3, 3 | A large site | 65,779 | Held |
| 94114* | 4, 4, 3 | Spares and old disks | 58,944 | Held |
| 94115 | 5, 5, 2, 1 | All 13 loads | 212,528 | **Failed:** finding 3 |
| 94116* | 46, 3, 3 | A large site's keepers killed or paused eight times | 95,499 | Held |

Those mends are of [a pop that was put back](../bugs/put-back-pop-forgot-its-doubt.md), and of [the pace of shedding](../bugs/shedding-filled-a-thin-link.md).

## Not reached

- Full size (B17 to B20). The largest mesh had 52 nodes.
- Power cuts. A killed process keeps its page cache, so no bare frame or `meta` sector was torn, and no sync was tested.
- The audit's stalls, mishaps, jams and errands: slow or full disks, wrong boot clocks, overload (A12) and carried files (O44 to O52).
- The last two mends' own cases. No worker closed on purpose, and nothing shows that a loser was shed.
- A spare's apps being served through its hot keeper. Only seed 94112 is known to have reached that.
- A counter with 256 claims, hot counters in transactions, and solo nodes.
- The Go client and stock libraries (A89 to A93), limits, and the operators' promises but for those above.
