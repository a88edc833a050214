# What keepers remember of collections for a written-off site

**Undone.** Keepers keep no residue today. The last section says why, and [the patch](residue-of-dropped-lives.patch) has the code.

**Problem.** Lives are dropped and heads freed without a written-off site. Its head then brings a life back without its deadline, its emptying, or the string that had beaten it. A randomised test plays each history with and without the write-off. Of 3,000, 36 brought a value back, 10 lost one, and 7 left keepers that differed.

| Option | Verdict |
|---|---|
| Keep the lives that the site was told of | Exact. But each replaced disk would pin every timed collection of that day, rows and all, for good. On paper only. |
| Join a made-up marker into the state as the write comes | Its dot is in no log, so no floor would ever pass it, and every parcel would carry it. On paper only. |
| Judge each row against the list as it comes | Used for a member's own removal. It cannot do deadlines: a row may come before the head that renews it. |
| **Keep a few numbers in the list of freed keys, and have the host log them into the head** | A head's facts only grow, so this is an ordinary chore, and the usual rules do the rest. The list's format is as it was: the numbers are below zero, so they raise no slot of the table. |

Members go by the exact list and never by the table. A site that is founded apart meets a mesh with no list, and the table would send its new members to the history.

**Result.** 10,000 histories have no loss, no value that is back, and no keepers that differ. The test allows three differences:

- A renewed value goes to the history instead of coming back.
- A write that the site never had, and that has expired and been dropped, is on no node for a renewal to bring back. Nor is a field on whose dropped value the others have counted anew.
- A count from nothing ranks at the floor's time, which has moved on. So it can beat the site's earlier `SET`, which is then listed.

**Cost.** Only while the list has room: two lookups for each write of a collection, on the host and in each store, and three to six entries for each freed collection. Rows that a chore has wiped no longer take one. Between the merge and the chore, a read can show what the head said without its residue.

## Why it was undone

A tester found three faults on the real programs. The randomised test never limits the list and never restarts, so it saw none.

- [A restart ended a living set](../bugs/restart-ended-a-returned-set.md). That is a loss in a whole mesh, and worse than the bug that the residue mended.
- [A later string lost to an earlier set](../bugs/founded-apart-string-lost-to-a-set.md).
- It worked only on a new mesh. On any other, the host drops the waiting lives before `limitFreedList` gives the list room (`written-off-sites-members-merge-wrongly-on-a-used-mesh`).

What stays: rows are judged by the exact list, a rescue ends an outlived write on every keeper, survivors list the rows, and wiped cells of a renewed life are archived.

Without the residue, 3,000 histories have no keepers that differ. In 19 a value is back or the key differs, which the test logs as expected failures. In one, past the 500 that CI plays, a member is lost that the residue had kept. It seems to expire by its own site's deadline, since the others' `PERSIST` has been freed. `TestOpenAWrittenOffIslandsMemberMissesAFreedPersist` has that history.

A second try must make the residue the same on every keeper, whatever its room and restarts, and apply it only in the merge that brings the life back.
