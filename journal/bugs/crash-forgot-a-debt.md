# A crash forgot a debt that had yet to be saved

**Found by** reading what two entries had left ([keepers](restart-cleared-a-debt.md), [caches](restart-cleared-a-caches-debt.md)), and then scripted in the simulator.

| A node crashes 2.05 s after a write, and | Cause | Fix | Old reads without, with |
|---|---|---|---|
| is a cache, which starts beside a keeper that lacks it | It saved only what was due, and only every 2 s | While a known node is absent, it saves each second what is about to fall due too | 8 of 8, 0 of 20 |
| a site that its next run has met later brings the write | Only what strangers brought had no excuse | It saves all that its epoch may ever order, as that opens. No later run excuses those records until it has met that epoch's host or standby (`fresh/lastrun.go`) | 10 of 12, 0 of 60 |

Both save ahead of the debt, since no save after it can be quick enough. The second row's figure without its fix is with the first fix in place.

**Tests.** `sim/crashed_debts_test.go`, and `fresh/lastrun_test.go` for a second restart and for the end of the doubt.

**Cost.** While a node is absent and the island writes, a cache saves `meta` every second, not every two. `meta` has one more list, which an older one simply lacks.

**Given up, on paper.** Excusing nothing without the word of the other side's host, while any known node is a stranger. One dead node would then make restarted nodes refuse in every merge of three islands.

**Left, by reading.** Both need a disk that can save `meta`. A node whose disk saved nothing since its epoch opened, and which then crashes, has only the rule for strangers.
