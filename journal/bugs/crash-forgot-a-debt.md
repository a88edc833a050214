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

## A crash before the node has reported its disk

A node advertises a stalled save after 1 s. That gap was listed as a bug, with no test. My first script, with a write just as the epoch opened, held: no write is due for 2 s, so the report is in time.
It is late only if the node has slept for most of those 2 s. Such a node leaves the view, returns, and leaves again as it crashes.

Keepers now also note the epoch for a node that has at no time been in it for 2 s on end, and leaves within 2 s of its return (`leftUnsaved`). Nothing new is stored or sent for any other node.

| The node sleeps for 1.9 or 4 s, and crashes 0.5 s after it wakes | Runs with a read 43 s old |
|---|---|
| Without the fix | 12 of 12 |
| With it (`TestADebtOutlastsAHungDiskThatItsNodeHadNoTimeToReport`) | 0 of 12 |
| With it, and 20 others that sleep and crash too | 4 of 6 |

**Left.** No such note is made if over eight leave at once (`TestOpenOneOfManyThatWakeAndCrashTogetherForgetsADebtIfItsDiskHangs`). I tried it with no limit, and with 12 others the old reads went from 1 of 6 to 0 of 6.
But a link that flaps after a merge looks the same. With 200 nodes behind it, every keeper's advert would grow by 4 kB, by calculation, just as that link struggles.

- One note for the whole group has no end while any node is dead, so every restarted node would refuse in merges. On paper.
- A node could advertise each epoch as unsaved until it is saved. That is two more adverts from every cache at each election. On paper.

A leaf that its hubs keep in the view while it sleeps gets no note either. That is from reading: my scripts for it gave no old read, with or without the fix.

## Over eight at once, closed later

**Fix.** They get one note for each of their sites, which any node of that site heeds. It names the epoch, so it bars only that epoch's records, and only on a node that has met neither its host nor its standby. The earlier objection was to a note with no epoch.

**Test.** `TestOneOfManyThatWakeAndCrashTogetherKeepsItsDebtThoughItsDiskHangs` gives a value 43 s old without it.

**Cost.** Such a note stays in the keepers' adverts until no node is absent. Past eight notes it names no epoch, and the site's restarted nodes then need an alibi in each merge.
