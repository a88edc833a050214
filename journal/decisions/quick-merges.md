# Uncertain answers and stalls with no node lost

**Problem.** About 1 in 100 planned handovers, and 1 in 200 merges, left a few writes uncertain. One merge of three islands stopped writes for 8 s.

| Cause | Fix |
|---|---|
| The standby heard of the call first. Its report went up through its old host, which still elected itself and dropped it. The repeat came at 200 ms, after the opening | The old host keeps such a report until it elects the caller. That also saves the caller's wait |
| A slow standby missed the caller's 100 to 300 ms | 400 ms more while its partner has a link to it. A dead one loses that link first, so a failover waits no longer |
| Two islands opened an epoch that a third ended within 30 ms. The report left out the merged island's tail, so its answers were stripped | A young epoch's report names those holders too |
| A follower missed its island's last epoch, saw no duty in its own, and joined the other island's just before the merge | It waits while an unsealed epoch is in view |
| That follower then reported its backlog under the epoch that it had joined. The next host took it for its own island's, and waited for all of it | A node leaves out what it brought to an epoch that did not know of it |
| An old standby missed its host's last commit, and the new host had that batch only by a parcel. The standby's reads then waited for a parcel of the whole backlog | It takes the batch from its own tail, without the answers. A plain follower in that spot still waits: a parcel cannot give one island's records alone |
| A tail that was offered to one epoch was passed up to the next island's host, which had not taken it over (2 of 100 seeds of the three-island script) | An offer names its epoch: 0 of 240 |

**Not chosen:** faster repeats of reports, which carry every node's mark and would load a thin link when it is busiest.

**Wrong guesses.** I first left the backlog out only on a node that had kept up; one that was alone for 15 ms on its way over stalled the host just the same.
And for seed 7010010 of the missed-batch script I blamed the resend's low priority. Sent as live traffic on the failing commit, it changed nothing:
proofs themselves took 0.7 s over a link that two parcels shared.

## A restarted keeper fell back on its old copy

Seed 7101563. A keeper came back with an old disk, and served reads through the host for 0.5 s. The host froze, and the keeper led from its own copy, 8 s behind what it had served.

| Option | |
|---|---|
| Never serve through another keeper | A restarted site would be dark until it had caught up |
| Refuse reads and increments until the merge | Passes the checker as it was, but breaks the 5 s limit on writes. The same increments are right if no app read in that 0.5 s |
| **Refuse reads only** | Chosen. The checker took any served read as proof of what a keeper holds; it now needs one from the node's own copy. The write stays due |

## Two small ones

- A new watcher's first sweep skipped deleted keys, even one that it had just been given as a change. It now skips only deletes from before the watch.
- The test of a dropped receipt was wrong: a filler book could begin at the real book's record, which kept that one young. `SAVED` was true.

## A cut log passed for a torn one

Seeds 20005862 and 20040750. A frame that outgrew a log's room named the size from before it, so a cut inside it looked like a crash and hid every later frame.
The ledger was too old to tell. The node led as a whole copy, and said "no such key". Now the file grows, with a sync of its own, before such a frame is written.
Seeds 30032540 and 30044077 then flipped a bit in a log's last frame, after a power cut took its seal. The CRC locates one bit, so the reader now mends that frame, with no second sync.
For wider damage, see [the log](disk-log.md#a-last-frame-with-no-seal).

## A woken standby confirmed a lone host's write

Seed 20071238. A proposal waited in a frozen standby's socket, and the path from the host was then cut. The standby woke, synced it and said so over the way back, which still worked.
The write was on both disks, but a lone node must answer `UNCERTAIN`. A woken standby now waits for an ack from its host, as a woken host does.
