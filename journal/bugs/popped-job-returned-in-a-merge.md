# A job that was popped in a split was popped again in the merge

**Found by** a model-run tester of the core. It came with [fetched collections](../decisions/whole-collections.md), so 0.4.0 does not have it.

**How it showed.** One connection added and popped ten jobs in a short split. After the heal, over 4 Mbit/s, `ZPOPMIN` gave nine of them again.

**Cause.** Once the host had fetched a collection's rows, it took the collection for whole until the merge ended. But no roster names a member that the other side added and removed. A short gap is filled batch by batch, so that add arrived by itself, and the host's index showed it. All that rests on a whole collection had the fault: counts, copies and pops of every type.

**Fix.** A fetch keeps the hashes of the members that it has settled. `hasBrought`, which every such decision passes, goes through the host's members once in a batch. If one is new, and the coming records may change it, the fetch is made again, and now asks for that member too.

**Tried.** At first the host's own new members counted too. Until the list of changed keys had come, a busy producer then outdated each fetch, and a pop took 990 ms of its 1 s. The host has asked for every row that it has written since it learned of the records, so those are now settled. The same pop takes 170 ms.

**Test.** `TestAMemberThatCameAndWentInASplitNeverShowsAtTheHost`, `TestPopsGoOnInAMergeBesideAProducer`, and the case `record/popped-job-returns-in-a-merge`.

**Cost.** None outside a merge. In one, a look at up to 4,096 names in each batch that reads a fetched collection, and one more fetch for each stray member. A collection that grows past that size in a merge now waits like any large one.
