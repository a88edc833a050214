# What keepers remember of collections for a written-off site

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
