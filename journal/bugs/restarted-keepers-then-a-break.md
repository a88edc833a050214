# Keepers that restart behind, and then a break: looked at, not changed

**The lead.** Keepers that restart under load act as caches for 7 s, so a short break might leave their site with none.

**What the 7 s are.** In one drill of 20 nodes and 2 million keys, a keeper replayed its disk for 3.4 s, and then fetched its backlog for 3.6 s or more while it served through another site.

**What a break then costs.** In the simulator a site's keepers were killed under load, missed 5 MB, and restarted behind 6 Mbit/s. The site was cut off 2 s later. One seed each:

| Break | Restarted | Longest time without a read |
|---|---|---|
| 1 s | The keepers, or all | 1.2 s |
| 10 s | All | 8 s; 18 s on a cache that had forgotten what it showed |
| 10 s | The keepers | 17 s, with `no keeper in reach has all that this node must show`. Increments were refused too |

The checker found no wrong answer. It counted waits of over 5 s in each run with the long break.

**Why it stays.** The site had shown, or may have shown, writes that none of its disks holds. To answer would risk a key going backwards.

Keys that those writes have not changed were [freed later](cut-off-while-catching-up.md).
