# Old data converts as it is read, one sibling at a time

**Problem.** Disk formats 4 to 7 have eras, extents and shelves where today has lives. An old cell names no life. Islands convert apart, perhaps months apart, and a carried file can bring an old state at any time. Keepers must still agree, and no count may be added twice.

## Options

| Option | Verdict |
|---|---|
| Convert a whole folder by what it shows, under fresh dots | No. Two islands that hold the same counter would add it twice, and two keepers that stopped at different records would differ. |
| Give an old sibling extra ones, on made-up or shared dots | No. A later old write replaces only the dots that it saw, so the extra ones come back. |
| Turn shelves into history entries | No. The result depends on whether the shelf or its removal is read first. |
| Each old sibling becomes one new sibling, with the same dot, by its own bytes | Chosen. |

A join only picks siblings by their dots, so converting and joining commute. Nothing is rewritten, and so a crash cannot leave a folder half converted. The first byte of a chunk, or the flag of a logged batch, says which reader applies.

**The price** is that an old cell is placed when it is judged. A converted life *adopts* the records that its head had named, and rules of their own follow for such lives (`converted_rows.go`, `converted_counts.go`). A cell that no life adopts, and that was not deleted, is a conflict.

## The check

The plan was an abstract model in `test/lives`, before the code. I wrote the code first, and checked it against release 0.5.0 itself: a model of the old rules would only have repeated my guesses about them. That release ran random histories of one key on three islands, and saved what each exported and showed, apart and merged. The test converts those, and joins them with and without the hosts' chores.

No shown value may be gone without a listing, none may come back from a delete, and no version of an existing key may fall. The repository has 1,505 histories. On 40,000 others, with six views each:

| Result | Views of 240,000 |
|---|---|
| A shown value is gone, and not listed | 0 |
| A conflict is no longer listed; all in a join with no chore between | 4 |
| Another value or deadline | 564 |
| Only other conflicts | 2,141 |

**Wrong guesses that it found.** Old collections that were begun apart must fuse. A replaced count of a row was not shelved, and must wake. A forked head's version fell. A hash could go on from the base of its own `DEL`. A second engineer's runs of the real programs found three more, which are now among the histories: a collection that was emptied, made again and expired came back in 0.5.0; a shortened deadline renews nothing; and collections that ended apart were rivals.

## A second pass, for what a folder shows

The table above mixes two things. A *stored* view is one old store, converted: it should show what it showed. The others are joins of islands that had yet to merge, where the approved changes of rule apply. So release 0.5.0 was run as a server of histories, and each difference was shrunk against it. These are the histories of 8,000 new ones, with four stored views each, in which such a view differs:

| A stored view | Before | After |
|---|---|---|
| Shows another value | 25 | 6 |
| Has another deadline | 4 | 4 |
| No longer lists a conflict, which had expired | 35 | 11 |
| Lists more | 82 | 127 |
| Has a lower version, even of a missing key | 0 | 0 |

On 20,000 histories, no stored view and no plain join loses a value or a conflict that had not expired. Two of each did before the last two rules below.

| It had differed in | Rule |
|---|---|
| A set or stream that was written after another island's `DEL` of a string lost whole | The head keeps the time of that write, and the `DEL` then beats only earlier adds (`outlastsDelete`). |
| A removal in a collection that was then deleted beat another island's member | An old tomb goes with its collection (`fateOfTomb`). |
| A head that was overdue, beside a later one, came back for good | It ends at the deadline that the other has logged. |
| A loser that had since expired was not listed | `listEnded` |
| Lapsed members were not listed if a second island had a later end | Heads keep the old set of lapsed records, in the place of a second placeholder. |
| Members whose head had lost and been replaced were not listed until a tidy, and a merge could drop them first | They count as lapsed (`noteStrays`). |

**It is not exact, and more rules will not make it so.** The rest are a dozen shapes, each about once in 10,000 histories. The old release united rival heads in the order of their rank, and what it showed depended on that order: a hash that went on from its own `DEL`, a removal on a head that was already overdue, an expired member that was listed only because some third head had lost. Two of the four deadlines are the first approved change, for counts that were begun apart. The other two are a collection that was emptied and made again with a deadline, beside a rival whose members have all lost. It now has no deadline.

The exact way is to keep each old head's bytes, run the old `unite` on a state that has only old heads, and convert its result. That is some 450 lines of the old rules, beside today's rules for a state with any new sibling. It was not built.

**Islands that had yet to merge** get another value in 6 of those 8,000 histories, beyond the ones above. In four, one island had archived a stream's entry that a `DEL` had beaten, and the other then added to the stream. The old merge showed the entry again. Today it stays in the history, which is the fourth approved change. In one, a member had been added to a timed hash that the old merge fused with a lasting one. It now ends by its own deadline, which is the first change, and so is not listed. In the last, a removal outlasts its collection's expiry, as any does today, and the member that it beats is listed. One history's merge also lists less: each side had deleted its own member, so neither had had a conflict.

## What differs from 0.5.0

- Members that expired under a key which is now a string, and that a split has kept on disk, are listed as conflicts. A string cannot hold a life.
- The members of a converted collection that has lost are conflicts even if they have expired. Release 0.5.0 listed only some of those.
- A count that was begun apart keeps its own deadline, as today.
- A loser that 0.5.0 had yet to archive can be listed twice, or again after its dismissal.
- A converted pin knows the nodes of its session, and not the session.
- A shelved write, or one that had lost before its collection expired, may be listed only after the host's next tidy.

Until its next checkpoint, a node reads its whole old history file at each start, since the entries' sum has changed. A converted hash has no token, so each read decodes its whole head.
