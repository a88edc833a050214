# Full islands ran a keeper out of memory

**Found by** model-run testers (`test/cases/limits/full-islands-merge-out-of-memory` and `two-islands-with-ids-out-of-memory`).

**Cause.** A store may take two ninths of the memory. Four full islands, or two that are also full of IDs, make eight ninths. Their parcels lay whole in memory beside that.

**Fix.** A large parcel goes to a file with no name as it is built or received. Its sender may be only a window of chunks ahead of that file, by the credit that relays already used.
If the file cannot be written, the chunks stay in memory. If it cannot be read, the parcel is dropped and fetched again, even half way through its join.

**Not chosen.** A mapped file would let a hung disk stop the loop. Parcels for a few records at a time would show states from beyond them.

**On the way.** Both cases held at once. But one asked only that nothing crash, and a second and third run of it did crash. The heap was then 12 MB over the store.
In a build with cgo, each thread that the merge starts maps 8 MB, which `ulimit -d` counts. The store's limit now leaves room for 16 threads there: in that case it fell from 36 to 25 MB. Releases have no cgo, and a cgroup counts no unused stack.
That case now also requires every key on every node.

**Tests.** `TestALargeParcelTakesLittleMemoryOnItsWay`, which fails without the fix, and `TestAParcelWhoseTemporaryFileFailsIsTakenAgain`.

**Left.** Five full islands make a store that does not fit by itself. A node whose disk has under four times the merged store still keeps parcels in memory.
