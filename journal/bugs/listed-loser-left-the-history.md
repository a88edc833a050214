# A listed loser left the history at a later merge

**Found by** the model-run tester that checked a record of clients against every promise (`merges/loser-leaves-history`).

**How it showed.** Site `a` listed 35 as a loser. Site `c`, which had 35 as its value, set 30. After the merge no node had 35.

**Cause.** A loser stays in its key's state until the next write archives it, and the join drops a sibling that the other state has replaced.

**Fix.** The join is as it was. A store notices when one drops a loser that a reader has listed, or that was still there some seconds after its merge. It goes on listing that *orphan* from memory,
and the keeper has it archived: the host at once, and any other after 2 to 4 s without progress. Orphans count in the fingerprint, and a keeper with one is not settled.

| Option | |
|---|---|
| Keep the loser in the join | Not associative |
| Archive every loser after each merge | 200,000 more records after a storm, on every link. At a pace that a radio can carry, the loss stays possible for minutes. |
| List a loser only once it is archived | No window, at the same price, and lists are late |
| **Archive only those that a join drops** | Chosen. A merge of two islands costs nothing. |

**Test.** `TestAListedLoserOutlastsALaterMerge`, with 1 and 3,000 keys, with the host killed in the second merge, and with a restart just before it. It failed before.

**Left,** until [losers-only-in-memory](losers-only-in-memory.md). An orphan was lost if every keeper that has it stops before it is saved. Its value had then been replaced by a write that saw it.
For a few orphans that the host has too, that time is one write. `merges/loser-lost-in-power-cut` has one that only another keeper knows, and lost it in 3 runs of 4. With 4 s more between the merges the host has it too, and it was kept in 6 of 6. A start could find orphans again only by replaying files in the order in which they were joined, which the folder does not record.

**What failed on the way.**
- Taking any second with no exempt records as the end of a merge kept values that only passed by in a stream of batches. Three simulator tests caught it. The store now looks 3 s back.
- The random test found that a restore's dismissal has the dot of its new value, and so passed for that value's entry.
- A node that started straight into the second merge had forgotten what it had listed. A start now keeps every loser that it finds.
