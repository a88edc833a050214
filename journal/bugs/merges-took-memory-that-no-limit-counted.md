# Merges took memory that no limit counted

**Found by** model-run testers of limits, and a review of the design. It is row 1.5.

**How it showed.** Five full islands ran a keeper out of memory as they merged. By the code, up to six cut parcels stayed in memory too, and the store's size left out overdue IDs.

**Cause.** Nothing asked whether a parcel's keys would fit. The store's size was added up in two places.

**Fix.** `Store.Footprint` is the one figure. A parcel that might not fit is weighed against the store, by every eighth chunk, and waits if it would pass all but the working memory.
The next requests name a size that would fit, so it is not sent again and again. Idle parcels keep to half of the spare memory (`merge/room.go`).

**Not chosen.** The builder's estimate in the parcel's header. It cannot know which keys the taker has, so a keeper with half of its memory in use could never have caught up on overwrites.

**Test.** `TestAMergeThatWouldExhaustTheMemoryWaitsForDeletes`. On real processes, six full islands stopped at four islands' worth, with no crash, and saved deletes.
In the first such run one node took five: two parcels had been weighed at once. A parcel now waits for those before it.

**Left.** A node with no room to spool builds its parcels in memory, and nothing counts those. The narrow band of limits in which [a folder that fits is refused](folder-larger-than-memory.md) is as it was.
