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

## What differs from 0.5.0

- Members that expired under a key which is now a string, and that a split has kept on disk, are listed as conflicts. A string cannot hold a life.
- A set or stream whose members straddle another island's `DEL` of a string has them all as conflicts. The missing key's version can then fall.
- A count that was begun apart keeps its own deadline, as today.
- A loser that 0.5.0 had yet to archive can be listed twice, or again after its dismissal.
- A converted pin knows the nodes of its session, and not the session.
- A cell that cannot be placed is listed only after the host's next tidy.

Until its next checkpoint, a node reads its whole old history file at each start, since the entries' sum has changed. A converted hash has no token, so each read decodes its whole head.
