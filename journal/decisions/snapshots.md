# What a rolled-back folder may vouch for

**Problem.** A roll call takes a node's word that it has no other write and knows no other node. After a disk snapshot that word can be false, and nothing in the folder shows it.

| Option | Verdict |
|---|---|
| A node that has restarted since an attempt vouches for nothing | On paper. In the failing test the node restarts *before* the attempt, so this misses it, and it ends `NOT_SAVED` after crashes, which is its use |
| Every crash leaves an unaccounted folder | Exact. But after any power cut, stocks stay locked until an operator comes |
| A lone node takes in no newcomer while others are absent | On paper. It covers one snapshot and not two, and a cut-off site's last machine could not get a partner |
| Show a stock below zero as 0, with a conflict | The units were still given twice |
| **A holder's list of bystanders lasts for one run** | Built. Exact for that fault |
| **Adverts carry the folder's saved age** | Built. It catches what other nodes can contradict |

**The age** is the time that the folder has run, which `meta` already had. An advert gives it as of the start and of the last durable save, so it needs no clock and no margin. A new run that starts younger than an earlier one was seen has lost state. Each witness adds the same unaccounted folder for it, so outcomes stay `UNKNOWN` and settlements wait, until `atoll forget --lost`.

**The wrong guess** was that a snapshot looks like a crash to every node. It does only if it was taken after the others last heard from that node, as in our tests. A nightly snapshot is hours older.

**Costs.**

- About 4 bytes in an advert, and one advert from each keeper every 10 minutes.
- After a holder's restart, one absent cache locks its older shares again, until that is back or written off. In a mesh of hundreds that will be usual. The case `dead-cache-locks-shares` is open again.

Both were replaced, as follows.

## Ages at the neighbours

A second reader found that others had often heard from a later state, and missed it only because adverts came every 10 minutes and nobody saved them.

An age is now the time of the last save of `meta`, and the number of records held. So any save that matters raises it. A node tells it each second, if it has changed, to its best neighbour at its site and the best at another. Those save it with their own `meta`, and within a second of losing sight of that node. An advert gives only the age at the start, so no advert is sent for it.

| Option | Verdict |
|---|---|
| A count of saves in the directory | Every directory would always differ from its neighbour's |
| Save `meta` each second under load, so that time alone would do | Three more syncs a second beside the host's log |
| The witness tells the returning node, which judges itself | A roll call could end before that message came |

**Cost.** About 12 bytes a second on two links of a busy node, and none for an idle one. An operator must now write off a snapshot of any age.

**Test.** `TestASnapshotFromJustBeforeTheLastContactAnswersForNobody`.

## A list with a witness

With no saved list, one dead cache locked every restarted holder's shares. With one, a snapshot brought back a cache that had since stood by. The rule that ends both: **a holder relies on a change to its list only once a second disk has it.** That is the same budget as a write's.

Each node has a count in the directory. The list has each cache's count as it was then. To strike one off, the holder raises the count and *deposits* it with a node that is not on the list (`role/member/deposits.go`). Only then does it answer an epoch which that cache leads. A settlement waits for the witness, and excuses no cache whose count has risen.

| Option | Verdict |
|---|---|
| Keep the list in other nodes' memory | A site's power cut loses it, and it says nothing of a holder that was out of sight |
| One list for the mesh, which each cache joins and leaves by itself | A cache's own snapshot would then do the harm |
| Trust the list after a short absence only | A site that is off overnight would be locked again |
| Excuse keepers that have not led, too | `TestARestartedHolderWaitsForAKeeperThatHasNeverLed` has the run that this gets wrong |

**Costs.** A holder that is cut off with only listed caches refuses takes until it meets another node. So it never lists the two best other nodes of its site, and waits for those as for keepers. A take also waits for one deposit after a listed cache has become a leader.

**Tests.** `TestARestartedHolderDoesNotWaitForCaches` and the case `dead-cache-locks-shares` failed before. `TestAHoldersSnapshotExcusesNoCacheThatHasStoodBySince` gives the units out twice if the count is not raised.
