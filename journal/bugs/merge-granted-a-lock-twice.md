# One host granted a lock that the other side had granted

**Found by** a model-run tester with a record of all requests (`test/cases/one-host/merge-conditions.py`). The manual admitted it.

**How it showed.** 5.5 s after a heal, under one host, `SET … NX` succeeded for a key that the other side had set in the split.

**Cause.** The host does not wait for the other side's records, and a request carried only what its own keeper had.

**Fix.** If the island has records that both the host and the app's keeper lack, a write that depends on its key first asks their nearest holder for that key's state, and carries it along
(`internal/merge/glimpses.go`, `internal/order/glimpse.go`). The check is made as the request enters an epoch, so one that waited through the election is covered.
Only the write's own lanes wait. Once the [list of keys](slow-merge-stopped-every-key.md) has come, writes to other keys ask nothing.
An increment asks only once the merge is 25 s old.

**Test.** `TestAMergedIslandGrantsNoLockTwiceAndShowsNoHalfWrite`.

**Cost.** In a merge, such a write waits one round trip to the other side, the first time that its keeper meets the key. After 1 s it gets `TRYAGAIN`, and so does a plain `SET` in the same request. A keeper holds up to 32 MiB of answers for a minute.

**Rejected.**
- Refusing the listed keys until the parcel has come. In a storm those are the busy keys, and the parcel takes up to 15 s.
- Asking at the host. Its inbox is one queue, so a slow answer would hold up every writer.

**Failed on the way.** At first every increment asked too. That was drilled with two sites of three keepers on four cores, a link of 50 Mbit/s and 60 ms, and shared keys: 55% sets, 35% increments, 10% compare-and-sets.
One run each, with the cores full at the higher rate, gave these longest waits at the merge:

| Writes/s; changed keys a side | Nothing asks | Conditions ask | Increments ask too |
|---|---|---|---|
| 13,000; 133,000 (at 25 Mbit/s) | 0.5 s | Not run | 0.8 s |
| 30,000; 225,000 | 1.0 s; 2.6 s before any of this work | 4.1 s | 13.9 s; 15.8 s with the waiting writes looked at only every 20 ms |

The cause of the last column was not traced. No part of the asking showed in the host's profile. Most likely the host's own site comes to wait on the overloaded far side, and its retries keep that up.

A model-run tester of this fix had one `DEL` of 150 large values stop all writes behind a thin link (`test/cases/short-outage/glimpse-stops-far-writes.py`): up to 1 MiB of answers stood ahead of them, and came again each second.
A large answer now waits for a short queue, and a question lives only until it is asked again (`TestLargeStatesThatAreAskedForHoldUpNoWrite`). Such a `DEL` still slows those writes, and may be refused for as long as the values take to cross.

The question also hid a planted bug, in which a host orders writes before it has caught up. That script now also sends a plain `SET`.

**Still open.** Increments [now ask too](increment-in-a-merge.md).
An `ATOLL.ONCE` ID and a key's history come only with the parcel, so for 25 s they are still judged by one side alone.
