# Stream readers: each writer's order, and an error for an ID that says too little

**Problem.** Three faults had one root: a reader's ID stands for a set of entries, and the host put entries where no set could be right.

- In a merge, `XREAD` gave nil for its connection's own entry, for 7 s.
- A split that cut a merge short swapped a writer's entries, on either side.
- After a renewal of an expired stream, or across a split, a reader skipped or repeated entries with no error.

**The rule to keep.** A reader gets every entry, and each writer's in order. Where its ID cannot say what it has had, it gets an error that says how to go on.

## Order

This design gave up each island's order, and [has been replaced](one-order-for-a-stream.md).

The last design put every entry of a merge in one run of the host's. That run followed the host's backlog, which the far side lacked, and did not follow the far side's, which the host lacked. Only the last option was built.

| Option | Verdict |
|---|---|
| Refuse `XADD` until both have the stream | Writes would stop for the whole merge. |
| Keep one run, and refuse its readers after a cut | A site could not read its own entries for the whole next split. |
| Keep one run, and have the next host pick its own side's entries out of it | An ID would stand for any subset of a run, not for a prefix. |
| Always follow all that the keeper has | Two sides that write in turn need a join for each entry. |
| An entry follows what both its keeper and the host have, and waits for what only the keeper has | Chosen. |

An `XADD` names its node's last entry. In a merge it also says which of the stream's records its keeper holds. Keepers with the same part share a *side run*, and their readers get it at once. It is joined once as each keeper's merge ends.

**What is given up.** Two entries that one host saves in a merge, from apps of two sides, have no common order. [No design can keep that](../bugs/cut-merge-swaps-a-writers-entries.md) beside the writers' order.

### Wrong guesses

The simulator's followers were first made to check each writer's order, and that a nil misses no entry of their own node. Its cut merges then found these, one after another.

- A host can work out what a keeper has from the records that it holds. It cannot: a keeper also has rows that came ahead of their records. So a node names its last entry.
- A keeper is a writer. A cache changes keepers in a merge, and a keeper becomes a cache.
- A side run for each keeper is cheap. Each repeated the same join, and three sites wrote 130 rows of replays in 25 s. They now share.
- An entry that waits can wait in its keeper's run. One cache that had crossed a split then held up all its site's entries.
- A run that waits is unready until its records come. A host that had fetched the rows joined it, and all later runs were unready after the cut. The records now decide only when it is joined.
- A keeper need name its last entry only in a merge. The split that cuts one can leave that entry without its place.
- What all the islands behind an epoch had, its host has. Not if one of them had no host. And a run whose forerunners are missing says nothing of an ID's age unless it is ready.
- A host can tell from its own lack that a keeper has more. The two learn of a split at different moments.

## An ID that says too little

A reader that begins anew after an expiry has the same ID whether it had all of the old entries, some or none. With no split it must get the entries' own IDs, as in Redis, so no ID can tell.

| Option | Verdict |
|---|---|
| Guess that it had them | The last design. It skipped. |
| Guess that it had none | It repeats. |
| Name the expired entries in the new stream's first run | Not enough: the reader can begin anew in a third island's run. |
| Mark the last expired entry in a row of the stream | Built first. It also stopped readers of a third stream's older entries, and a chore had to write it in time. |
| Stop a reader before any replay of a life that has expired somewhere, if it began elsewhere | Chosen. A life already records that a host has passed its deadline. |

The error names the replay's own start, and a reader that starts there is not stopped again.

An ID of an unknown run is right to start from the first entry only if all that it stands for is gone. Three things say so:

- The head keeps the time up to which deleted and expired streams gave IDs. At first the removal itself said it, but that is dropped within seconds, and a tester's reader then missed the other side's older entry.
- A first run's start says when an earlier stream under a freed key may have ended.
- A run is forgotten only once no other began before its end.

Any other unknown ID gets the error as soon as the node has a later one. Until then it may only be a moment ahead of that node.

## A join fuses two lives

No other chore fuses lives, so that the order of merging decides nothing. But a join's rows must be in some life, and its IDs stand for the entries of both. These are from 4,000 histories of three sites with expiries and renewals, on the real host and store:

| The join's rows go | Histories with a silent repeat or a miss |
|---|---|
| In the life that ends first | 12. A deadline that the joining host had not heard of took the join away from under later runs. |
| In one life, made of both | 1, which had another cause. With that fixed, 12,000 had no silent repeat, and 3 late readers (see below). |

So two streams that began apart get the longer deadline at their merge, and not at the next write.

## The model

`test/lives/readers` has a place for each ID, three sites, writes through another site's host, merges, expiries and renewals. 20,000 histories had no fault, and without any one of its four rules some history fails. It was written after the code, from the design on paper, and found nothing new. The wrong guesses here all came from what it leaves out: caches, rows ahead of their records, removals, and lives that are dropped.

## Costs

- A caught-up reader of a renewed stream now gets an error, where the guess was right for it.
- An `XADD` has 15 bytes more. A node remembers the last entry of 4,096 to 8,192 streams.
- The host's work on an `XADD` was not timed on a quiet machine.
- While a split holds some of a stream's records back, each `XADD` reads the graph.

## A reader that crosses to an ended stream

This was left, and has been [fixed by the last option](../bugs/reader-crossed-to-an-ended-stream.md).

A reader that crosses a split to a side which has since deleted the stream, or let it expire, is not warned. Its ID is unknown there, and older than that stream's end, just as a reader's of that side is. It begins anew, and after the merge gets again the entries that its old side had added in the split.

| Option | Verdict, on paper |
|---|---|
| Warn every reader of an ended stream while a node is absent | Stops the side's own readers at each `DEL` or expiry |
| Warn them after the merge, before the replay | The same |
| Put a hash of the log in each ID | Misses a run that one log continues through the split |
| The head lists the last ID of each run of an ended stream, and an ID past those is warned in a split | Exact up to a cap, and loud past it. `DEL` has the index at hand, but an expiry would need it wherever a host passes a deadline. Not built |
