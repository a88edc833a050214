# A large hash that had lost stopped every listing of conflicts

**Found by** a model-run tester (`types/large-loser-stops-every-listing-of-conflicts`). Release 0.4.0 has it.

**How it showed.** A hash of 500,000 fields lost to a `DEL`. From then on `ATOLL.CONFLICTED`, and `ATOLL.GET` and `ATOLL.DUMP` of that key, got `STALE` on an idle node.

**Cause.** Each read every row's history: for a count, for one page, or only to find one conflict.

**Fix.** A listing of keys stops at a key's first conflict. Pages go member by member, and the version that ends one names the row for the next. A count or a whole list gives up in time: the count is nil, and the list is too large, so that the Go client reads it in pages.

A limit of 50,000 on the count was tried first. It still ran out of time, since each row took about 80 µs from the disk. The limits now go by work.

| Command, on that hash | Time |
|---|---|
| `ATOLL.CONFLICTED 0` | 2 ms |
| `ATOLL.GET` | 0.3 s |
| One page, and all | 0.2 s, 46 s |

**Test.** `TestNoReadOfConflictsLooksAtEveryMemberOfALargeLoser` and `TestPagesOfMembersConflictsHaveEachOnce`.

**Cost.** The count is nil from about 4,500 members' conflicts on disk, and `ATOLL.CONFLICTS` gives way to pages from about 18,000. Release 0.4.0 pages in another order, so an app that moves between releases in the middle of one key's pages must start again.

**Left.** Rows whose conflicts have all been dismissed are still read, so hundreds of thousands of those can run out of time.
