# A second reading of the tests that credit, health and thin links changed

These verdicts are model-read, by a reader who wrote none of the changes. It covers every test, checker and scenario that was changed or deleted after 1fd3c06. Changes that only follow a new signature, or only add checks, are left out.

| Change | As strict? |
|---|---|
| `TestAKeeperThatKeepsLaggingRestsForLonger` was deleted | **No, and that hid a fault.** Nothing tested that the hold-down grows. A node that relapsed at once got 8, 8, 8, 12, 18, 21 and 22 s, since its failures aged while it had no duty. They no longer do, and it gets 8, 8, 9, 17, 34 and 60 (`TestANodeThatKeepsFallingIllIsHeldDownForLonger`). |
| The replica's two tests of a hung disk now measure a stall | Nearly. The health tests have the limit of 1 s. Nothing checked that the disk is healthy again afterwards, which is put back. |
| `TestACacheTakesAKeeperThatLagsForALostOne` moved | Yes. It has the same five rows. |
| Two tests of the keeper's window were deleted, and a third lost its check of it | No. The window is gone, but writes must still go at full speed after late receipts or a break (`TestWritesGoAtFullSpeedAfterAStall`). That a write which was given up holds the next back is no longer so by design: credit measures the queue itself. |
| `TestAFloodKeepsADeepQueueShort` went from 70 to 65% of the link | No. It is 70 again, and the worst row has 80. |
| The simulator's bursts need no credit | Yes for the scripts, which need a feed that lags. But no storm has a paced burst any more. I ran 1,500 with paced bursts once, from seed 720000. None gave a wrong answer. In 720672 all copies agreed, but roles were still changing 30 s after the quiet. |
| f5ba4090: two tests of stocks write off a lost disk before they take every unit | They ask less of waiting, and the manual says so. That is the price of never going below zero, which has a new test. Kept and old disks need no write-off, as before. |
| fac4db3a: a departed client's `RENAME` runs last, and was dropped | Yes. Both rows are still exact, and three are new. |
| 6c319617: the stock's test waits until each node has it | Yes. The wait is before the first fault. |
| `TestLongJobsTakeWhatTheLoopLeaves` goes by a due time, and not a lane | Yes. Each limit has its row. |
| `TestOnlyASmallWindowIsResentWhenTheRouteMoves` first waits for credit | Yes. The same bytes are under way at the move. |
| The filters of syncs catch `io_submit` | Stricter. Without that, a slow disk would have spared `meta`. |
| `full-islands-merge-out-of-memory` counts keys; four cases left `open.txt` | Stricter. |
| Valkey's replies are compared in any order for some commands | Yes. All of those are new. |
| The drill took a keeper that serves through another for a cache | No. That excused refusals which the simulator does not. `ATOLL.STATUS` now has `has_copy`, and the drill reads it. |
| `NoteBadLinkWaits` is gone, and `expectRestServed` covers every site | Stricter. |
| A swap to or from a satellite starts a wait's count anew; a burst's requests count towards a full link | Both are far narrower than the excuse that they replace in storms. Scripts gain them too, which is a little looser, and within the promise: 5 s for each fault, on a link with room. |
| A transfer whose node died with no answer counts as uncertain | Sound. The new storm kills nodes, and an answered transfer counts as before. |
| One version of a collection has one content for all types; a hash that a `SET` had seen is no longer its conflict | Stricter, and the row is still exact. |
| `thin-dead-end-answers-no-write` takes its load from a library | Yes. The load and the limits are the same. |

## Flaky tests

| Test | Cause |
|---|---|
| `TestStatusConflictsForgetAndBackup`, 3 runs of 20 | `status --wait` passed at the start of a merge, before any node was fetching. It now waits, and the test passed 20 of 20. |
| The dashboard's test of a field | Its key held the test's name, with `Restore` in it, and the test clicks the first button that has that word. That is from reading. It had been renamed, and passed 5 of 5. |
| The dashboard's test of conflicts in a merge | 605f7ff9 had mended the page. It passed 10 of 10 on busy cores. |
| `TestLoadThatAllNodesShare…` at `slower=6`, seeds 47, 57 and 69 of 70 | A hub is patient while three leaves have fallen late in the last 4 s. Their answers took 3.5 to 4.4 s, so it forgot, and dropped one. The other hubs then follow. It now waits as long as the slowest recent answer. **Seed 47 still fails:** there the very first late leaf gets no core for over 1 s, which no hub can tell from a crash. |

## The fixed cases

Of 323, with six at once on three cores, 320 held.

- `bedboard-lost-link` still gave the board a counter, which has needed a stock since before these changes. It now makes one.
- `once-twice-on-cache-after-new-epoch` looked for one large packet, and an idle link now sends two small ones. It takes either, and still breaks on cec2211.
- `outgrown-keeper-refuses-until-it-drops` ran out of its 115 s. With less company it held, in 85.

## A later reading

Another model read the changes below, and had written none of them. It did not run the audit or the cases.

| Change | Verdict |
|---|---|
| A swap to or from a satellite starts the counts anew | **Looser,** and made so that a seed would pass. It restarts a merge's 30 s too, and on every island. In storms it replaces a wider excuse, and stays. Scripts and scenarios never had that excuse, and a drill gives none, so **they no longer get it**. |
| A burst's requests count towards a full link | **Looser,** also for failing seeds. They count even if their node is alone and sends nothing. Kept: otherwise those bytes do cross, and only the simulator sends them with no credit. |
| The later tests of thin links, admission and restarts | As strict. They add checks or follow a signature. |
| Storm 284 is an expected failure | **A regression that is only recorded.** It passed before a change of timing, and is not among the seeds that CI runs. |
| The judge keeps a waiver until its next sift or phase | **Looser** by at most 100 ms, and only with no holder near. Kept. |
| Audit: a resent take may stay `UNKNOWN` | **Looser,** and as documented. It needs that very ID and a recent stop. |
| Audit: a poll with no host in a change of standby | **Looser** by one poll, whose neighbours must agree. Kept. |
| Audit: `TRYAGAIN` for `ATOLL.OUTCOME` in a jam | **Looser, and the manual was changed to match.** Kept, since the guarantees already allowed refusals past capacity. |
| Audit: the sides may take 2 s to meet, not 1 | **Looser,** and it takes the nodes' word. Kept: 1 s was the audit's own figure. Two jams also got 3 s between their faults, so none now cuts a heal after 40 ms. |
| Audit: a keeper counts only while it serves from its own copy | **Looser** in five places, and not only for what it holds. One that serves through another may refuse in a split, as a cache may. Kept, since it then works as one. |
| `bedboard-lost-link`; `once-twice-on-cache-after-new-epoch` | As strict. Only the set-up and the trigger changed. |

That reader changed `TestLoadPastTheWriteCapacity`, which [the last reading](#the-last-reading) covers. Its clients named no library and sent only plain `SET`s, which the manual says are slowed. Since admission, none is refused.
It now runs twice. Clients that name a library must pass the old checks. The old clients must pass all but the demand for a refusal. In both, every write must be answered.

## The last reading

A third model read the last changes, and had written none of them. It found no loss or wrong answer. These verdicts are from reading alone.

| Change | Verdict |
|---|---|
| 8bfda5d5: `TestLoadPastTheWriteCapacity` runs twice | As strict. The manual of 1fd3c06 already said that the old clients are slowed. With no refusal they may have no `UNCERTAIN` either, and the count of answers is new. But "a bulk load is slowed" would also pass if it were refused. |
| c00bd7a1: only storms count a satellite's swap as a fault | Stricter. Storms draw the same numbers in the same order. |
| 9cc97022: the watch hub forgives old deletes | Sound. It skips only records that were due at every refusal since before its first watcher was in force. A refusal by the hub's own backstop names none, so a node that is stuck for a poll still ends its subscribers. |
| b257c4e4: a host seals early | Safe: it has ordered nothing by then. If the missing batches return within 2 s, it costs an epoch that was not needed. |
| b117df4e: a write that has circled is refused | Safe: it gets the refusal that its deadline would have brought, and is not sent on. It goes by lanes and hops, so a later write of the same keys that came by a longer way is refused too. |
| 8ba1574a: the pacer waits for its last cut to show | Affects only speed. It compares the whole link's rate, so it also makes no cut while traffic that it does not pace keeps the link above its rate. |
| 604bc631: a cramped path stays so through its test | Affects only speed. The capacity is forgotten about 10 s after sparing ends. |
