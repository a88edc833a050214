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

**Left.** Witnesses remember only while they run, and a cache renews its age only with its other news. A node that runs out of sight until it is as old as it was seen, and then restarts, is missed too. The rest is [two runs that look the same](runs-that-look-the-same-mesh.md#a-snapshot-from-after-the-last-contact).
