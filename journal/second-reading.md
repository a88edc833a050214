# A second reading of the loosened tests

A helper who wrote none of them read every change from `fbb16dd` to `efad0e6` that loosens a test, a checker or a promise.
The measure was the brief and section 1 of the design. The stricter forms are on the branch `reader`.

## Too loose

| Change | Why | Stricter form | Does the product pass it? |
|---|---|---|---|
| A restart in a real split turns an old debt into the other side's writes (`sinceReboot` in the oracle, `restart` in the checker) | The debt must return at the merge, and the guarantees say that a restart never makes a read older | `TestADebtReturnsAtTheMergeAfterARestart` | **No.** If all keepers of the lagging site restart, they serve a value replaced 13 s before, in the merged epoch. With one restart or none they refuse |
| Waits over 5 s on a thin or long link are only counted | The link is not full, so nothing in the brief excuses them. The excuse has no limit, and covers all nodes | They fail the seed | **No.** CI's seeds 1 and 22 wait 6.5 and 5.5 s |
| Three satellite scripts excuse 3.5 s of a wait | The same promise | No excuse | Two do. The swap to 800 ms between sites that never had a link waits 6.6 s on one of two seeds |
| The merge excuse needs only a moment with no holder | A dead host and a stall of 100 ms of the other holders exempted a write for good | The holders were across a real split, or away for over a lease | Yes |
| A break goes on through a brief meeting | Two short breaks added up to a real split, with the time between them | Only a real split goes on, through a meeting of under a lease | Yes |
| An island's word for a stopped node | The word held even for a merge that the island had finished long before | The witness has lacked the write since the node came back | Yes |
| That word after a pause of any length (`efad0e6`) | A pause of 10 ms at any later time qualifies, though a node's own freeze earns nothing | Not written: the witness should have lacked the write since that pause | Not run |
| A full link excuses waits on every node, also for a merge's backlog | A write that stalls in a merge is a failure that the brief names. Only scripts guard it in runs with bulk data | Not written: excuse only nodes whose path to the host is full | Not run |

"Yes" is 350 chaos seeds at `5657115`, and the scripts of freshness, serving, excuses and caches at `f9e506f`.

What became of them:

- The three stricter forms that the product passed are on main (`134d436`, `cfd174f`, `f81c52d`).
- The debt that a restart cleared was a fault of the product. A keeper now saves it in its meta file (`46c5a91`), and the reader's test is on main. The oracle and the checker still have the excuse.
- The two stricter forms for thin and long links are **not** on main, since the product fails them. They are `6a02b12` and `02d2acd`, on the branch `reader`. Land them with the work on waits.
- The two that were not written are still open. `docs/testing.md` lists them.

## Sound

| Change | Why |
|---|---|
| Two cache scripts allow a waiver | The design requires it. They also demand no old read before the split is real, and the debt after it |
| `grace` in the barrier's test | It delays a standing, and no read |
| A host that stalled for 900 ms still vouches | Its followers ran, and time the break themselves. A frozen host still may not |
| A break ends when the views have each other | Only the network begins one, and 3.5 s bounds it. A slow view can turn a break of under 2 s into a real split, which nothing here would notice |
| Two hosts only if the later epoch saves after the break; twins are skipped | One epoch that saves is one host. A twin's ID names no place |
| Writes from the 2 s before a real split are exempt in its merge | Wider than the design's words, but within its "must", and as in 0.1.0. The guarantees say so |
| The checker's loosenings: a time alone, a read through another keeper, a receipt in a fault, an island's word until the heal is known | Each follows from the rule, and the oracle judges the same cases by records |
| The audit's six corrections | Each removes a demand that the rule does not make. `sigterm` skips only a write whose ID the audit itself had spent before the answer |
| A crash may cost 750 ms, and two leaves 2 s | Both are far within 5 s, and no earlier test had a lower limit. They are guards against a slowdown, not evidence of a target |
| The lagging site's write is sent 200 ms later | It passes with the old timing too |
| Namesakes; `hasCode`; `TestDeadlineRunsFromArrival`; restore and dismiss; the test of versions | The same assertions or stronger, for replies that changed on purpose |
| Golden files | With the new suffix removed they equal the old ones, byte for byte |
| `safeStall` | A higher value makes the strict branch apply more often. The product's limit did grow: a watcher may hear of staleness 0.8 s later. The tests' limits of 3.5 s and 5 s did not move |

## Planted bugs, at `5657115`

| Bug | Of CI's 40 seeds | Scripts of freshness and serving | Unit tests of `fresh` and `cache` |
|---|---|---|---|
| `ignore-freshness` | 17 | 12 | 2 |
| `fresh-without-the-records` | 10 | 8 | 16 |
| `any-break-is-a-split` | 3 | 4 | 9 |
| `trust-a-woken-host` | 1 | 0 | 2 |
| `waive-at-once` | 0 | 6 | 3 |
| `exempt-a-debt` | 0 | 2 | 4 |
| `a-cache-trusts-any-keeper` | 0 | 0 | 1 |

None escapes everything. The oracle found all 31 failing seeds, and the checker's `fresh-reads` showed in only 2 of them, so a drill that passes says little about freshness.
`TestLeadersThatWakeTogetherServeNothingOld` passes with `trust-a-woken-host`.

## A later change
Another helper read what came after `efad0e6`. I had excused any write that the far host saved during a real split. But a host's death makes its absence a real split,
so a break of 80 ms or the reader's own freeze was excused for good. `awayForALease` also counted that freeze. Both have the helper's stricter forms now, and its three cases are in `excuses_test.go`.
