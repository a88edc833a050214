# A vacated head lost to a third site's, and took its members with it

**Found by** `TestEverySavedWriteOutlastsCutMerges`, once in 15,000 tales with write-offs. It was not seen on real processes.

**How it showed.** Site a got the head of site b's hash but not its field, and [vacated](emptied-collection-existed-in-a-split.md) it. A third site's hash then beat that head. Site b's field was neither shown nor a conflict.

**Cause.** An empty head is no loser, so the key was not contested. And the host undoes a vacated head only if no other collection of its type has kept the key.

**Fix.** A vacated head that would have lost makes its key contested, and the next write archives it (`VacatedHasLost`, in `internal/data/record/vacated.go`).

**Test.** That tale is in `TestADelInACutMergeLeavesTheUnseenAsConflicts`.

**Cost.** Reading a forked key with a vacated head takes two more joins of its heads.

## A stream whose rows were all written off

The same tales found that a host emptied such a stream for good, since only sets and hashes were vacated. When its site returned, the entries were nowhere. It is now vacated too.

**Test.** `TestAStreamThatWasWrittenOffComesBackWithItsSite` failed without that. **Cost.** None.
