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

## A disk that saves nothing

Both fixes need a disk that can save `meta`. With one that hung before the epoch opened, the second script gave a value 43 s old, at each of its three timings.

Now the nodes that see a member leave with a failed disk note its epoch for it. Their accounts pass that on to every island that they meet, until the node has been in the view for 4 s or is forgotten (`fresh/reminders.go`).
A mesh with sound disks pays one byte in a merge's adverts. The test is `TestAHungDiskAndACrashDoNotClearADebtThatAThirdSiteBrings`.

**Given up, on paper.** Refusing reads until the epoch is saved would stop every node with a full disk.

Those notes were only in memory, so a read was 46 s old once all who had them had restarted. They are now in `meta` (`TestADebtOutlastsAHungDiskAndTheRestartOfItsWitnesses`).

A node kept only eight, since all travel in its advert, and the ninth node read a value 43 s old. One note for all further nodes would have no end, and make every restarted node refuse in merges. That was rejected on paper.
Further notes now name just the node, in about 20 bytes. It then excuses nothing without an alibi until it has seen the whole mesh. `TestTheNinthHungDiskClearsNoDebt` had old reads in 6 runs of 6, and has none.

**Left.** No note is made of a node that crashes before it has advertised its failure, which takes about 1 s.
