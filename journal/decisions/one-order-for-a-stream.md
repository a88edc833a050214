# One order for a stream, and a detour after a cut

**Problem.** Release 0.5.0 promised a reader each island's entries in order. [Side runs](stream-readers.md) kept each writer's order through a cut merge, but gave up the island's in every merge, cut or not. A recorded run flagged that. They also swapped a writer's entries if one was in a script, or its app changed nodes.

## Both orders cannot hold in silence

| Step | The host's side has |
|---|---|
| In a split, a far app adds 2, behind a large backlog | Nothing of it |
| The sides meet. The same app adds 3 | 3 |
| A near app adds 4, after 3 was answered | 3, 4 |
| A second split cuts the merge short | 3, 4, and no way to get 2 |

A near reader can now be given:

| Answer | What it breaks |
|---|---|
| 3, 4 | The writer's order. That was 0.5.0 |
| 4 | The island's order. That was the side runs |
| Nil | Freshness: its own side's entries are missing |
| An error | No promise of order. It breaks only that a side serves what it has |

Refusing 3 would avoid this, but `XADD` goes on in a merge. So the reader gets the error, and the error names a way on.

## The design

**A new entry follows all that its island has,** as the key's head names it. So the entries of an epoch make a chain. A script, a moved session and a cache that has changed keepers need no rule of their own, and nodes no longer remember their last entries.

If the host lacks some of that, the entry goes in a run that waits, and is joined once the records have come.

**After a cut, a waiting run is a detour.** Its row also takes in *strays*: the entries of runs that the copy has without their forerunners. So its IDs stand for exactly what the side has, and a reader on it gets the rest once, after the heal. A keeper must have such a run with no gap, so the host begins a new one when an `XADD` comes from a keeper that lacks part of the last.

**A group has no ID to go on from,** and must get new entries in a merge. It needs only each writer's order. So each entry of a merge gets a second row, in a *lane* named after the records that its app's node had. A copy with those records delivers the lane, and the group keeps a mark there.

| Option | Verdict |
|---|---|
| Keep side runs, and join them at each change of sides | A join for each entry, and each command reads all the runs |
| Keep them, and replay them merged by their IDs | A second ID could not be mapped back once an entry was removed |
| Let each side write in turn, half a second at a time | Slows every `XADD` of a merge |
| One run, and the error says only to wait or to use `XRANGE` | A site could not follow its own entries for the whole split |
| One run, and groups wait too | Breaks "reads of new entries go on", and stops a group for the split |
| One run, and groups ignore what it waits for | Swaps a writer's entries, as 0.5.0 did |
| One run, detours and lanes | Built. The others lost on paper |

## Wrong guesses

`TestAStreamHasOneOrderThroughCutMerges` runs three sites on the real host and store. It found these, but for the one that a recorded run did.

- IDs are in the order of the graph. A host mints a waiting run before it has the other side's IDs, and those can be ahead of the clock. Joins, groups and a reader from `0` now go by the records that a run waits for.
- A run that is ready stays so. The other side's trim can come ahead of its backlog, and leave no trace of a run's end. A run's row now lists the records that its host had.
- A host knows which records it has. A parcel's rows are in its store a moment before they count as held. A join from that moment passed for ready on keepers without them, and five recorded readers skipped entries. Such a row now lists none.
- A gap in a run's numbers is a missing entry. It may be a removed one, which the lanes still list.
- A keeper that is not merging has its host's run with no gap. It can skip part of the feed while an `XADD` is on its way, and a split then strands that entry in no lane. The simulator found it, on seed 10. A host that lacks records now looks at who wrote such entries, and past 256 of them it waits anyway. [Readers do the same now](../bugs/stranded-entry-gave-nil.md).
- A reader in a waiting run has asked for the detour. One from `0` could begin there before the join.

## What a reader sees in a merge

- A page that is not full passes for the end. So a read that stops short of withheld entries gives `STALE` and none, until the join. After a cut it gives what it has first.
- A reader whose ID was above every entry's got nil, though the other side's were yet to be joined. Each keeper now tries the host's chore on its own copy, and so knows which streams are joined.
- The same trial keeps `atoll_merging` at 1 until then, on the keeper and on its caches.

## Costs

- **A stock reader stops after a cut merge,** on both sides, if the stream was written in that merge. It waits for the heal unless it takes the detour. With side runs it went on. The same follows when a cache's earlier entries are only on dead keepers.
- In a merge, readers get new entries only once the backlog has come, as in 0.5.0. With side runs they got their own side's at once.
- An entry of a merge, or of the split after a cut one, has a second row until every node has the join.
- A read from `0` or a time looks at every run.
