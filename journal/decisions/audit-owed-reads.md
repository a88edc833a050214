# What the outside audit lets a read miss

The audit passed release 0.1.0, which served reads 20 s old. It gave every rejoin 6 s in which nothing was owed, after a break of any length,
a pause or a restart, and also for writes saved after the rejoin. It let an uncertain write land after a later saved one. And it never made a feed lag.

## The rule
| Option | |
|---|---|
| Owe a write wherever a node of its receipt is in reach | Misses the case that matters most: both leaders frozen, and a third keeper has the write. |
| Owe every write that was 2 s old at a split | The old rule. It is wrong for a site that had fallen behind, which must serve in a real split. |
| **Find the holders from the record** | Chosen. A keeper holds a write once it has answered it, shown it to a watcher, or served a read that owed it. |

With it, one run of stalls on 0.1.0 breaks `fresh` 485 times, and also `connected`, `order`, `later`, `names`, `restore`, `scan`, `watch` and `notify`.
The cost is that a cache no longer owes anything of its own after a split has moved it, which the new promise does not ask.

## False alarms on the way
Each was settled by changing the check and rechecking the same record.

- A keeper that got a write early in a merge made its whole side owe it at once. Writes over HTTP have no receipt, and needed the same fix again.
- A keeper that got a write only after it was cut off from the reader counted for the first 1.75 s of that split.
- A subscriber that was fresh during a split and stale again after it was held to the first `fresh`.
- Other sessions' reads of a persistent client's key were replayed as the owner's.
- `sigterm` blamed a restart for a write that the audit's own `ATOLL.OUTCOME` had overtaken on a busy machine.
- An HTTP 504 with no ID counted as a refusal. It is a write in doubt.

## What stays assumed
A merge is done after 6 s without strain. Nothing that a client sees says when it ends, so a stale read of an exempt write within that time passes.
`rejoin` still gives a node that was alone no exemption, as 0.1.0 promised, though the one freshness rule would allow it.
