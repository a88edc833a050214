# Every excuse in a test is checked by planting a bug behind it

**Problem.** About half of the simulator's rare failures were the test's fault. Each correction is a place to hide a real one, and its author is
the worst judge. So another model reviewed each, and three late ones did not survive.

| Correction | What the reviewer did | Outcome |
|---|---|---|
| A write that a later epoch took over may be on any two disks (`5878e8d`) | Planted "the tail skips the new standby": 3 of 400 seeds caught it | Replaced by a check of one epoch's host and standby, at every answer: 75 of 400 |
| Islands are undefined while a link lives over two opposite one-way paths (`3cd1d0d`) | Planted a read 10 s stale and a 23 s wait: both missed | Taken back. The old test fails falsely in about one seed of 100,000, which is the cheaper error |
| A taken-over write need not still be on two disks (`c5e925e`) | By reading: a later pair could sync it and discard it | Taken back. Seed 404296 failed falsely without it, after a checkpoint |

The second and third now have stricter forms; see [disk-check.md](disk-check.md).

**The outside audit found what the simulator had not:** after a heal, a cache took a fresh answer from a keeper that still followed the other
island's epoch. A cache now judges each answer's claim for itself (`7f37874`).

## A second review, up to `af35d1c`

| Change | Outcome |
|---|---|
| Storms skip a move if the mesh would hang on a pair that has "strayed" (`96413af`) | Tightened; see below |
| Runs at peak load skip the checker (`d83ae0b`) | Tightened. They had also stopped comparing fingerprints, and now do again. |
| Disks are decoded at each saved write (`6af0799`) | Stricter than before, but for a receipt of an unknown epoch, which passed as taken over. It fails again. |
| An unknown outcome is excused as far as the mesh clock has moved (`4deb2f6`) | Stands. It narrowed the excuse for plain writes, and added one for an app's IDs. |
| That added excuse goes (`3aa5eaf`) | Stands: stricter |
| `NOT_SAVED` is asked for with `SINCE` (`f32e2a7`) | Stands, since the command changed. Processes now also check that it is `UNKNOWN` without. |
| Fewer runs under the race detector (`dedf8f2`) | Stands. All still run in the first pass, and a run in those packages has one goroutine. |
| A process group for each node (`48aeac0`); `TRYAGAIN:` counts as a refusal (`182541f`); shared helpers (`353a1a9`) | Stand: no limit or assertion moved |
| Only disks under 1 MiB get the sampled replay (`c7e135d`) | Stands. Larger ones must still have the batch's bytes, or replay. |

**Strayed pairs.** Without the skip, seed 5082211 never converges. Two nodes of a site move at once and lose each other, and later one of them does the same
with its only other peer. Simulated nodes are never told of a move, so no one knows an address at which to reach it. The guarantees assume that someone does, so the
old test was wrong. But the skip counted a pair as lost for the rest of the storm, even while it was linked. It now ends when they link.

| 200 storms of moves alone | Moves made | Storms that failed, each by a node that no one could address |
|---|---|---|
| Before `96413af` | 3,786 | 2 |
| With it | 3,549 | 0 |
| Now | 3,752 | 0 |

A real process does look at its addresses. `TestTwoNodesThatMoveAtOnceFindEachOtherThroughAThird` covers that.

## A third review, up to `9ac07e5`

| Change | What the reviewer did | Outcome |
|---|---|---|
| A read through another keeper proves nothing held (`fed100b`) | Read its example: a node shows a counter at 4, then answers an increment of 1 with 1 | Tightened: that fails again. Seed 7101563 still passes. A new script catches "carry nothing with a write" |
| Filler books avoid the real one (`ea725ea`) | Planted "forget what was dropped", for receipts and for IDs | Stands: both caught |
| The audit's `carried` (`c0c74e0`) | Doctored seven records of a restarted cache that misses a write | Stands: five caught. Two are within 6 s of a heal, beside a node that also lacks it; the audit cannot tell whose epoch the cache follows |
| The audit's `sealed` (`cf510d5`) | By reading | Stands: it allows an extra loser, never a missing one. [Merging](../../docs/merging.md) now has the case |
| Narrower sentences in the guarantees | Compared with the brief | Stand. Each concerns a write on the other side of a split, and a session's token still holds |

**One bug, in `9ac07e5`.** A new keeper used its copy only once no write was open. Since sessions no longer paused together, a busy one stayed a cache for good.
It now waits only for writes that are open at another node.

## A receipt's host need not hold a write that was taken over

Two audits on real machines each broke one check once, `fresh` and `scan`. Both writes were open when their host was cut off or lost power, and were answered
as the standby's island opened its next epoch. Both were missed only on the old host's side, and neither was lost. The audit took the receipt's host to hold
the write, which [the guarantees](../../docs/guarantees.md) and `ATOLL.RECEIPT` do not promise.

It now drops that host only if a fault during the write left the writer's node with the standby and without the host, and that node next named another host.
The standby still counts, and the keeper that answered now counts too. That covers 56 and 53 writes of the two records, each of which had waited over 0.4 s.
A first form, which did not ask where the writer's node was, covered 231 and 127, some of them answered before the fault.
`TestOnlyTheOldHostMayLackATakenOverWrite` has eight doctored records that must still fail.

Another model reviewed it, and doctored a record that failed the old check and passed the new: the write came through a cache, the standby died, and the new host lacked it.
Now the new host counts as a holder (`TestATakenOverWriteIsOwedByItsNewHost`).

The reviewer also required the very next poll to name that host, which was wrong and is undone. A real run at `dca22f6` broke `watch` and `notify` on one write by it:
the node's log shows that it followed the new epoch 50 ms before it answered, yet `INFO` named no host 15 ms after. So a record cannot tell such a write from one
that the old host saved just before its node lost it, and both are excused on the old host's side until the heal.

**A second reader of the audit's takeovers** found that `5b2e2b1` also excused a write answered in 2 ms, and one whose node named no host for 4 s. The write must now have been open
for 150 ms, and the new host be named within 1 s. The same reader let `6201581` and the drill's polling on kept connections (`222a3c8`) stand.

## A cache that was a keeper for a moment

CI failed `TestANodeIsPolledWhileItRestarts`: a `--role cache` node lacked a key that had been saved a few milliseconds before. The test read it at once, having waited only for the
other nodes' fingerprints. In 600 runs with the node's role printed, it failed 10 times, each time with that node a keeper; it was never one of the 83 in which it was a cache.
It had carried the feed for the restarted node, and a store under 4 s old fits in the recent batches, so it had a whole copy, up to 25 ms behind. That is within the 2 s promise.
The test now waits for that copy's fingerprint too, and asserts the same: 720 runs of 720.

**Another model's review.** The old test was wrong: it read a copy at once that may lag by 2 s. But the new one was less strict, since its wait also ended when the cache
gave up the copy, wrong or not. `verify` now first reads each cache with a token that covers every write.

## A fourth review, from `05a9c8a`

| Change | What the reviewing model did | Outcome |
|---|---|---|
| Strayed paths join nothing (`bd9225e`) | Planted "advertise no new address", "keep a peer's old addresses" and "ignore observed addresses" | Stands. Three scripts catch each of the first two, and a test in `view` the third. No move splits the mended mesh, so all must still converge |
| The fake backend answers early (`82c2a6a`) | Planted a write's deadline 25% late: the old test caught it, and now nothing in the package did | Tightened: the fake rejects a deadline past the server's own wait, which no stall can cause |
| A clogged client's write gets 10 s to be refused, from 2 (`5c3b1be`) | Planted a wait of 4 s: missed | Tightened: 2 s from the last byte sent, not counting stalls |
| A watch may end after a stall of 850 ms (`9cfe347`) | Timed five stalls: 270 to 310 ms, so the old check applies. Planted a change of keeper 1.3 s late | Stands. This test misses that, but `TestAWatchOutlivesItsKeeperItsHostAndAMerge` catches it in virtual time |
| A cache's passing copy (`3e51b66`, `feb1861`) | By reading | Stands: each cache is read twice, first with a token for every write |
| One uncertain write for each mesh (`82c2a6a`, `1e2267a`) | By reading | Stands: the same assertions, for a keeper and a cache |
| A moved watch may repeat a change; the floor and the crash in the drill's tests (`82c2a6a`) | By reading | Stand. A second watch gets the old check, and the floor has its own test |
| The generator offers what it owes (`7bf3a55`) | By reading | Stands: never less load than was scheduled |
| More workers for the generator (`b87f9ff`) | By reading | Stands: no rate or limit moved, though `calm` now draws other keys |
| Waits before a test's first fault (`1f1acf9`, `c1361bb`); ports, threads and CI's order (`5c3b1be`, `dd6e659`, `ff418fd`, `abc8078`) | By reading | Stand. Every package still runs in each pass that it did |
