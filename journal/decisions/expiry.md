# Expiry: an end is a write on the value's own base

**Problem.** With no expiry Atoll could hold no login, limiter or position. An expiry must not beat a write that it has not seen, no key may go back, and nodes share no exact clock.

## Reads

| Option | Verdict |
|---|---|
| Each node hides a value by its own clock | A renewal that is on its way makes the key go back, in a whole island. |
| Hide by the last time that the host has logged | A hidden key has no version of its own, so caches, watches, snapshots and counts each need a rule. An idle host has to log the time. |
| Show a value until its end is logged | Nothing else changes. But when a million keys share a deadline, a paced host leaves logins valid for a minute. |
| The same, and a read that meets an overdue key has the host end it first | Chosen. The reader's clock only decides whether to ask. |

The cost is that such a read waits for a write, and is refused while there is no host. That first refused a backup's list of keys with every disk full, so that list no longer asks.

## Merging

A delete is a new base, so it would beat the other island's renewal. An end keeps the base, and drops only the value's bytes. The value is gone only if every sibling on that base has ended.

| Option for deadlines | Verdict |
|---|---|
| The longest among the siblings | An increment carries the old deadline along, and so undoes the other island's `EXPIRE`. A limiter would then never reset. |
| The one with most changes | Five early renewals would beat one late one. |
| A timer for each origin, merged as writes are | Chosen. The sum of their changes also keeps versions rising. |

Counting on an ended value starts an era of its base. Numbering eras would add an old window's count to a new one with the same number, and let the busier island win. So an era is named by the deadline that ended.

A history keeps no deadline, so dismissals and backups of losers needed only the era. The price is that a restored login never expires.

Property tests of 400 histories passed at once. With 20,000 they found faults. A new era, and a deadline or an end of a text, dropped increments that had a floor, so a version fell. A loser to an era never aged. And a value that a clock had leapt over was hidden while another island had it back, and returned with the next write.

## Clocks

Shifting every deadline when the mesh clock is put right would be a write for each key. The clock carries the sum of its corrections, and deadlines leave that out. A timer names the setting of its clock, in 2 bytes.

At first, a value went to the history if another setting ended it over 2 s late. That was wrong both ways. A cut-off site that guessed an hour ahead ended a value on time by its own clock, and so lost it an hour early. And after a good guess, a slow sweep made conflicts of 52,000 of 100,000 keys. Now another setting keeps the value if a known node is absent, or if the deadline is from before the host got its clock or its epoch.

A host first doubted its clock whenever a known node was absent. In a large mesh one nearly always is, so one reboot or correction would have sent every older deadline's value to the history, even weeks later. The doubt now ends once the host has seen all nodes share its setting for 5 s. A restart forgets that, which errs towards keeping data.

Turning `EXPIREAT` into a span would read back some milliseconds off. A node keeps one offset from its wall clock, and moves it only when that is 100 ms out.

Backups first had deadlines by the wall clock of the node that served them. One taken through a node that was two days behind lost every login at the restore. Files now have the mesh's time, and are judged by it.

## The sweep

A heap would cost every keeper 12 bytes and some cache misses for each timed key. The store keeps only the soonest deadline of each 32 rows, and the host reads the blocks that are due. Its ends go the way of any write.

The first sweep had one request open. With the standby 120 ms away and 25,000 new keys a second, 91,030 of 122,000 were left after 5 s. With several open, under 25,000 are.

## Figures

Three alternate runs on a busy machine, lowest to highest: 16 connections, pipelines of 32, 200,000 keys, values of 40 bytes. Atoll is a host and a standby on three cores, and both sync. Valkey 9.1 is one process with `appendfsync always`.

| Thousands a second | Before | Atoll | Valkey |
|---|---|---|---|
| `SET` | 65 to 93 | 87 to 111 | 179 to 211 |
| `INCR` | 85 to 101 | 93 to 110 | 201 to 235 |
| `GET` | 1,389 to 1,597 | 1,488 to 1,988 | 985 to 1,248 |
| `SET … EX` | | 77 to 93 | 136 to 182 |
| `EXPIRE` | | 68 to 77 | 176 to 231 |
| `GET` of a timed key | | 1,546 to 1,847 | 1,013 to 1,144 |
| `TTL` | | 1,411 to 1,617 | 1,167 to 1,475 |
| Bytes for a timed key | | 106 | 114 |
| Seconds to end 173,000 keys with one deadline | | 7.8 to 7.9 | 0.8 to 1.2 |
| The slowest write meanwhile, in ms | | 23 to 26 | 12 to 30 |

Once any key has a deadline, each read looks its key up twice. A timed `GET` took 1.24 to 1.37 µs of processor, and one in a store with no deadlines 0.91 to 1.22.
