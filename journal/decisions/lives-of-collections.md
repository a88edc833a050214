# Collections merge by lives

**Problem.** A head named ranges of records as live, deleted or expired, and a row's fate followed from its record. One loss and seven wrong answers came from that:

- A write after an expiry replaced the row that a renewal needed. Shelves and dormant counts guessed it back, and a head set only 16 ranges apart.
- Chores wrote verdicts, such as "empty" or "lost", which a third island could prove wrong.
- After a cut merge, a head spoke for rows that had not come.

Each patch had brought new bugs. By the end, an extent had 17 fields.

**Design.** The model in `test/lives` has it, and [the manual](../../docs/internals/data.md#lives-of-a-collection) describes the product. Each cell names the life that it was written in. A head has only facts that grow: births, timers, ends, removals, and each type's highest rank. A row's fate is a function of those. This entry says where the product differs from the first model, and why.

## One sibling for all the lives

| Option | Verdict |
|---|---|
| A sibling for each life, end and notice, as in the model | Not built. Each needs a dot of its own, and all the code for strings would have to know them. |
| A row for each life that has ended | Not built. To judge one row, a cache or a merge would need several states in step. |
| One value with all the facts, which join | Chosen. A chore may then copy a head at any time. |

A copy can bring back a life that another island has dropped. It brings the life's removals too, so that is harmless, unless the copy is from a site that was written off. So a hash's token stays a sibling of its own. It takes the dot of the life's first row, and so costs no record.

## Whether a collection exists

It follows from the members. But caches, watches and scans have only the key's state.

| Option | Verdict |
|---|---|
| Every `EXISTS`, `TTL` and `GET` of a collection asks a keeper | Not built. It would end cached reads of those. |
| The store notes it beside the state | Not built. A cache that follows the feed has no such note. |
| Each head says which lives showed to its writer | Chosen. No row is judged by that word. A keeper that finds it wrong has its reader wait for the host to correct it. |

## Changes to the model

| Change | Why |
|---|---|
| **No witnesses.** A `DEL` in a cut merge itself removes the rows that have come ahead of their records. | The model gave a witness to each row that a host fetched. But rows also come in a cache's gifts, in the states that requests carry, and in a parcel that is being applied. One look at the time of the `DEL` finds them all. |
| **After a cut, a life may count as shown while its adds are away.** The explorer asks the product which, and checks that they run and lack an add. | By the first model, such a key was missing. An app that had seen it exist during the merge would then have seen it go back. |
| **The removal of a last member takes all that its host held,** and beats nothing. | The first build left it to the tombs. A keeper that had the head and not yet the tombs showed the old members beside those of a new set (`TestANewCollectionInAMergeHasNoTraceOfTheOneThatWasEmptied`). |
| **A count from nothing follows all that its head has seen.** | A host can have the head of an emptied set without its tombs. A new score then lost to one of those (`TestACountInACutMergeOutlastsARemovalThatItsHeadKnew`). |
| **An edit of a field stays in that field's life.** | See [the bug](../bugs/edit-of-a-fused-hash-left-half-a-record.md). |
| **An increment leaves the tomb that it counts on.** | It had replaced it. Once that count expired, another side's increment of the removed value showed, and later counts were added to it: 106 for 5 (`TestARemovalOfAMemberOutlastsTheCountThatFollowsIt`). A model-run tester found that on real processes. The oracle shared the fault. The row keeps one more sibling until it is set or removed. |

## What the model leaves out

- **A key that is made again all the time** would gain a life each time, until the next roll call. So a head with four lives keeps only the removals of further ones, and joins those into one. Over 600 rounds it grows by under 32 bytes after the first hundred. Another island that has added to such a life brings its own copy. Only a change of deadline that it had not seen is lost, and its member then lasts as its writer asked. The explorer found that (history 10129688), since absent islands alone can hold four lives. So a life whose deadline was changed is now folded only past sixteen. Never folding it would make a set that is timed and emptied 200 times a second fill its head. [The removal now keeps its timers](../bugs/remade-collection-forgot-its-deadlines.md). Expired lives cannot be folded, since any may be renewed. A head that is full of them, at some hundreds, refuses writes until they are dropped. A hash that 24 clients let expire each millisecond did not get there on three nodes.
- **An entry repeats its row's expired cells.** One request had 1 MiB for those, and the rest went to the history. It now [leaves their values out](../bugs/overwriting-expired-members-listed-them.md). Shelves had no such limit, but were a second copy with rules of their own.
- **A cache can have shown rows that it cannot give to a host,** such as its app's stream entries. If their keepers are then out of reach, its `DEL` would spare them, and they would come back. So that `DEL` names the records that it has shown (`TestADelTakesTheMembersThatOnlyItsCacheHasShown`).
- **A stream's chore writes rows.** A life therefore says which of its records have no app's cell. A `DEL` that has taken the others takes the chore's too.
- **A version** is the highest rank, and a count of the heads' writes that an app could notice. A drop does not move it, or it would abort a `WATCH` a second after each `DEL`.

## What failed

The model's explorer, on the real sequencer and store, found all but the first two and the last.

1. Streams first ranked by their birth, as hashes do. A `DEL` after a doubt then beat all the entries that another site added later.
2. A version first had the sum of the key's context. Nodes forget parts of that at different times, so a new host could have lowered it. This was found by reading.
3. A chore removed a head that had no life left from under a string. The version of a concurrent collection then fell. The head now stays until the key is freed.
4. The losers among an ended life's cells were listed. That listed values which had expired on both sides before they met. A flag that kept beaten cells listed after an end had the same fault. The store's orphans do both jobs.
5. A life whose only cell had lost to a tomb was dropped, and the conflict with it. The store now counts such cells.
6. A renewal can come ahead of the row that its island has replaced. The old cell then lost for a moment, and stayed in the history.
7. A removal counted the tombs of an emptied life as held, though a split kept them away.
8. A removal unlisted a cell that had lost to a tomb from a cut merge. The explorer missed that until it checked that no command unlists a conflict. The host now archives those first.

## What is left

- **A write that sets a member still replaces its tomb.** If that value expires, another side's edit from before the removal shows, as any running loser does.
- **The explorer differed** in 4 of 20,000 new histories, each by [a needless conflict after a cut](../bugs/needless-conflicts-after-a-cut.md), which is fixed. Two more showed a conflict leaving the list, and are fixed (`TestAnArchivedMemberOfALifeThatWasOverrunStaysListed`, `TestAConflictFromBeforeADelIsListedWhereItsWinnerHadExpired`). A million histories have not been run, and would probably find more.
- **A thin link has less room.** `TestASiteThatRejoinsOverAThinLinkRunsEveryCommandOnItsOwnCollections` found its link full on 1 of 8 seeds, and on none in release 0.5.0. The larger heads may be the cause.

## Cost

A host's whole work on one command, with its store's. These are three alternating runs of `BenchmarkMembers`, cut to 100,000 members, and of `BenchmarkSmallCollections`. The machine was crowded, so only the ratios count.

| Command | Before, µs | With lives, µs | Allocations | Memory |
|---|---|---|---|---|
| `HSET` of a field | 12 to 14 | 21 to 26 | 19, now 34 | 118 B a member, now 126 |
| `HDEL` | 17 to 20 | 25 to 31 | 32, now 38 | |
| `HSET` of a new hash | 12 to 14 | 24 to 27 | 16, now 33 | 571 B a key, now 761 |
| `SADD` and `SREM` of a set's only member, with no drop | 17 to 21 | 52 to 70 | 34, now 113 | |

The first build took 33 µs for `HSET`, and 111 µs for that set, when a head kept eight lives.

A batch with one `HSET` had 95 bytes. It had 160 in the first build, and has 130 since a head names no origin, rank or writer twice. The table is from before that change.

A `DEL` after a cut merge [looks at every member](../bugs/del-in-a-cut-made-conflicts-of-unseen-members.md).

A limiter costs more, since each write decodes all the lives that have yet to be dropped. On real processes, 300 hashes with windows of 100 ms took the mesh 1,562 µs of processor time a write, and 252 in release 0.5.0. That is one run on a crowded machine, before any tuning.

The time goes to decoding and encoding the head, once on the host and once in each store. It has not been tuned.
