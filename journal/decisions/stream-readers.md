# Stream readers: each writer's order, and an error for an ID that says too little

**Problem.** Three faults had one root: a reader's ID stands for a set of entries, and the host put entries where no set could be right.

- In a merge, `XREAD` gave nil for its connection's own entry, for 7 s.
- A split that cut a merge short swapped a writer's entries, on either side.
- After a renewal of an expired stream, or across a split, a reader skipped or repeated entries with no error.

**The rule to keep.** A reader gets every entry, and each writer's in order. Where its ID cannot say what it has had, it gets an error that says how to go on.

## Order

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
- A host can tell from its own lack that a keeper has more. The two learn of a split at different moments.

## An ID that says too little

A reader that begins anew after an expiry has the same ID whether it had all of the old entries, some or none. With no split it must get the entries' own IDs, as in Redis, so no ID can tell.

| Option | Verdict |
|---|---|
| Guess that it had them | The last design. It skipped. |
| Guess that it had none | It repeats. |
| Name the expired entries in the new stream's first run | Not enough: the reader can begin anew in a third island's run. |
| Mark the last expired entry in the stream, and stop a reader before any replay up to that mark, if it began elsewhere | Chosen. |

The error names the replay's own start, and a reader that starts there is not stopped again. The mark is a time, so with three streams that began apart it also stops readers that had none of those entries.

An ID of an unknown run is right to start from the first entry only if it is older than the stream. A first run's start now says when an earlier stream under that key may have ended, and a run is forgotten only once no entry is older. Any other unknown ID gets the error as soon as the node has an entry to give. Until then it may only be a moment ahead of that node.

## Costs

- A caught-up reader of a renewed stream now gets an error, where the guess was right for it.
- An `XADD` has 15 bytes more. A node remembers the last entry of 4,096 to 8,192 streams.
- While a split holds some of a stream's records back, each `XADD` reads the graph.

## Left

- An `XADD` in a script names no last entry. It has only the records to go by, so a change of keepers in a cut merge can still swap it.
- A writer is an app on one node. One that moves to another in a merge, even with its token, is a new writer.
- A reader that crosses a split to a side that has ever deleted the stream is not warned.
