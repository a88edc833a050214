# A cache gave other values than its island until the heal

**Found by** a model-run tester of merges (`test/cases/merges/cache-differs-from-island.py`).

**How it showed.** A cache read `beds` as 38, and moved to a side that had 35. It gave 38, and the others 35, for the whole split.

**Cause.** A cache joins each answer with what it has shown, and told nobody.

**A wrong argument.** This was recorded as unfixable: the cache cannot tell a `SET` from part of an `MSET`, so handing the value over might put half an `MSET` on every keeper. A model-run tester of the core refuted that.
The cache need not tell. A value names its tie, and keepers refuse to read it with other keys while they lack that record. The tester showed it on the unchanged program, with a `SET NX` that fails and so only carries the state.

**Fix.** The cache sends such a write itself (`internal/cache/gifts.go`), once the epoch is 2 s old, for each state that it has shown and no member has.

Two things keep that small. Records that any member has are left to the feed, so a change of keeper inside an island sends nothing. And a state from before the cache's
[debt](moved-cache-served-what-it-knew-was-old.md) is left out, since the cache answers only for keys that have been set since. What is left is usually the last seconds' writes. It goes again in each new epoch of the split.

**On the way.** The tie is not enough. After `SET cots 7` and `SET beds 38`, a cache that had read only `beds` made its new island's `MGET` give 38 beside the old `cots`. An app's write through that cache could already do so.
A value that rests on a record which the copy lacks, and no merge has named, is now ahead of all before it in that log (`internal/fresh/tear.go`).
Sparing a read that has every such record's key itself was tried, and deleted: even in the case's two writes it spared nothing.

**Not taken.** Sending a state only when a read is mended. That costs less, but the island would then agree only after someone had read the key on that cache.

**Tests.** `gifts_test.go` in `sim`. Four fail without the fix, and the fifth requires that losing three keepers causes no write.

**Cost.** All nodes of the island refuse to read such a key with others until it is set again or the heal. Each can be read alone. If its value is part of an `MSET`, a backup names it.
A node saves what a merge has named, or after a restart it would do the same for keys that were ahead of a merge that was cut short; an older test caught that. A keeper that makes a new copy in such a split still does.

## The gifts were too slow

A model-run tester of merges moved a cache that had just written 2 MB (`test/cases/merges/slow-gifts-differ-past-30s`). At a fixed 40 KiB/s, it and its island still differed after 30 s.
A round now doubles from 8 to 128 KiB while it is answered within 200 ms, and halves otherwise. The test is `TestACacheGivesItsIslandMegabytesInSeconds`.

**Cost.** A cache can send up to 640 KiB/s for some seconds. One whose writes take over 200 ms stays at the old pace, so with a megabyte to give it still takes over 30 s.

## Long and thin links

With a round trip of 300 ms, every round looked like a queue, so 27 of 70 values of 30 kB had yet to cross after 30 s. A round is now judged against the quickest one so far, and all 70 cross (`TestACacheBringsMegabytesOverALongLink`).

No pace helps on a link that is too thin. So 20 s after it has listed its keys, a cache that has not given them all refuses listings, and each read that it would have to mend. A key is served again once it has crossed.
The count ends only when all have been given, so a new epoch does not prolong it (`TestACacheRefusesWhatItsLinkIsTooThinToBring`, at 0.4 Mbit/s). Both tests fail without their fixes.
