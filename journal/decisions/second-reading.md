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
- The debt that a restart cleared was a fault of the product. A keeper now saves it in its meta file (`46c5a91`), and the reader's test is on main. The next reading, below, narrows the excuse.
- The two stricter forms for thin and long links are **not** on main, since the product fails them. They are `6a02b12` and `02d2acd`, on the branch `reader`. The branch `next` has them.
- Of the two that were not written, the pause is done below. The full link is still open, and `docs/internals/testing.md` lists it.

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

## A third reading, up to `2a61104`

A helper who wrote none of them read three changes to the simulator's judge, and the changes to the tests of `fresh` since `4ef8295`.
Each rule has cases for both sides in `excuses_test.go`. With the older form put back, the case that it concerns fails.

| Change | Was the old form wrong? | Is the new one as strict as the promise? |
|---|---|---|
| A break ends only when word of its end has come (`69387ba`, `dc93dfb`) | Yes. A view that had yet to lose the other side counted as word. In seed 3001067 the break ended at 14.0 s, and the stale node's site had no link towards it until 14.5 s | **No.** The last node to hear decided for all, so a break of 1.75 s was real for a node that heard at once. Each node now stops counting when it hears. That takes the excuse from some node in 127 seeds of 1,500 |
| The set-up waits out a hold-down (`b7ceab6`) | Yes. In seed 209029 all nodes had the keys and served. No promise says when a keeper may be host again | Yes. All must still have the keys and serve within 30 s |
| A write's standby is one of its savers (`2a61104`) | Yes. In seed 4001481 the host lost its disk, and the real split from the standby was one from the only holder | **No**, in two ways. A standby's return made a new epoch of this side's own host the other side's. And a dead saver stays away for good, so any later split turned the old debt into a merge's. That hole was there for a dead host too. The holders must now be lost while the write is young |

Seed 1037528 was not replayed. The end of a break still rests on the product's views: if every one were slow, a short break would become real, for up to 3.5 s.
Two scripts bound that on healthy links.

The tests of `fresh` lost one assertion with the mechanism behind it: a frozen node that then opens an epoch must still doubt. `woken_test.go` has it again, and passes.
The other removed tests have equal or stricter successors. One rule is looser on purpose: a node that has run throughout now takes the proof of a host that doubts. The oracle judges that by records.

### Two findings of the checker

| Seed | Who is wrong | Why |
|---|---|---|
| 1014338 at `66c9572` | The checker | A cache wrote a key, and in a split became a keeper from a copy that lacked the write. It went on showing its own value from memory, as it must. The checker took it for a holder, and so denied its neighbour the waiver. A value that the node had answered through another now proves nothing |
| 4083025 at `79c26ca` | The product | A cache ran until 22.3 s, and after a blackout went on from a mesh time that it had saved near 0 s. Its island's blind `SET` at 33.4 s was stamped 6.8 s, and lost to the value from 17.8 s. No other island had written the key, so a client saw its key go back to what it was before the split. The clock lost more than the time off. A saved clock that is never behind what the node has lived through would prevent that, so the checker stays as it is |

`TestABlindSetOutranksWhatWasSavedBeforeItsIslandStopped` shows the second, and passes since the fix in `accounts.md`. The checker sees that fault only against a key's first value, since it stops trusting stamps after such a restart.

### The two open excuses

| Excuse | Stricter form |
|---|---|
| An island's word after any pause | The node was stopped in a break of over a lease from one of the write's savers. The witness had a real split from that saver at the same time, and still lacked the write |
| A restart makes an old debt a merge's | Not for a keeper that ran beside the write's host for a lease, had 2 s more to save the debt, and still has its copy. The checker has the same rule. A cache keeps the excuse, since it saves no debt |

Seeds 6000001 to 6001500 ran on these forms without the count by node, and 6100001 to 6101500 on all of them, both with the product of `2a61104`. No stricter form failed a seed.
One stale read, 6100379, fails under the older forms too.

The storms say little about these two excuses: in the second 1,500, none needed an island's word, and 12 reached the restart's rule. So `debts_test.go` stops nodes in a lagging site on every seed.
One of its first 600 failed, under the older forms too: a node counted a pause of 150 ms as running time. Since `7233dda`, 400 of 400 pass.

## A fourth reading, of the third reader's own changes

A helper who wrote none of them read `6be11d0`, `c8e683a` and `e441453`.

| Change | Was the old form wrong? | Is the new one as strict as the promise? |
|---|---|---|
| A value that a keeper may remember proves nothing (`mayRemember`) | Yes. A node must go on showing what it has shown, whatever its copy holds, so that answer named no holder. The node's own reads are judged as before | **No.** That memory dies with the process, but an answer from before a restart still counted. Now it does not. Any answered write of the key through another still counts, since a record does not show the state in its reply |
| An island's word needs a stop in the same break (`takesWord`) | Yes, it was too loose | **No.** The break from a dead saver never ends. So after a host's death, a pause of 10 ms earned a new waiver, seconds after a holder had come back. The witness must now have run with no holder, since the node last had one. `TestADeadHostDoesNotLetALaterPauseTakeAnIslandsWord` fails without that |
| A keeper keeps its debt; each node stops its own count; holders are lost while the write is young; a standby's return | Yes, they were too loose | They only take excuses away. A restarted cache's old debt still counts as a merge's, which is wider than the design. `docs/internals/testing.md` lists that |
| `e441453` | It adds a test, and changes no rule | |

### Seed 6084126 at `dfa00b9`: the checker is wrong

`a-0` was split from `b-2` from 22.4 s to 28.9 s. `b-0` went over to `b-2` at 27.1 s, and `b-2` saved its increment at 28.7 s, in an epoch that `a-0` never followed.
That is "what the other side saved during a real split", so it is exempt until the merge is done. The total that the checker demanded at 30.8 s also held six increments by `b-2` and `b-3`, which it knew to be exempt.
It took `b-0` for a node of the reader's side that had had the write all along, only because their own break was short.

The checker now counts a write as the other side's (`hostAcross`) if all of these hold:

- The reader's split from some node was real by the write's end, and was not over at its start.
- In that split the writer shared an island with that node while the reader ran elsewhere, and did not leave it before the write.
- No trusted receipt names a host that fails these conditions.

That gives no waiver, so older writes that the writer holds stay due. Seven pairs of cases in `splits_test.go` show both sides, and the seed passes.
With no receipt the checker cannot tell the far host from one that went over with the writer, and excuses both. The oracle knows the host.
The checker remains stricter than the rule where a split became real only after the write. No seed has shown that.

Seeds 7100001 to 7100320 passed with the new checker. With the new oracle too, 200 seeds of `debts_test.go` passed, and 389 of the storms 7200001 to 7200390.
In 7200220 a write waits 5.3 s, as it does on `8f83389` without these changes. That is open.

## The audit's idle connections
The audit failed `answers` when a connection ended although its node was running. Those connections had been opened to a process that was killed and started again within a second.
It now allows that (`diedIdle`). A helper who had not written the change found it sound: in 12 runs it excused 56 commands, each an immediate end of a connection from before the kill.
