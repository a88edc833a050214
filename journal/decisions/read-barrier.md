# One read barrier in place of seven exemptions

**Problem.** 0.1.0 asked a node only for what the *latest epoch* had taken over. Whatever kept records out of an opening therefore excused them too:
a pause of 1.5 s, a hung disk, a late report, a false split of 100 ms. Caches had a second mechanism (`Proxy`) with rules of its own.
The scripts in `internal/sim/freshness_test.go` show reads 2 to 4 s stale at `fbb16dd`, and they stop at the first.

## What was built
The old lease kept proofs and asked "is one of them met?". The barrier keeps *records*, each with the earliest time at which it can have been saved,
and one time up to which it knows of them all. A copy is as fresh as the oldest record that it lacks. Missed proofs, openings, late reports and caches then need no rule each.

Four things had to be added for that to be true.

| Need | How | Why not the obvious way |
|---|---|---|
| A lagging node must know its debt | Proofs go ahead of the feed | Behind the batches they arrive only once the debt is paid |
| "What any node in view holds" | Each node's clock reading carries what it and its subtree have beyond the host | Reports come only at a call, and the caller does not wait for all of them |
| Real split or short break | Each node times each other node's absence from its own view | A label on the records, set by the host, is wrong for one pair when three islands meet and one pair was apart only briefly |
| The old epoch may still be saving | No proof counts until it is sealed, or its host is across a real split | See below |

Deleted: `Proxy` and its `Claim`, `youngEpoch`, `dueAfter`, `Absent`, `CompleteSince`, a job's `since`, the cache's `Due` floor, the exemption for
"records that reached the host after it opened", the one for holders with a bad disk, and the lapse of exemptions after 5 s.
Added: `longFreeze` (1 s) and `grace` (0.5 s). Every other count is the lease itself.

## Trade-offs
**Hold reads at a split, or serve and stop on news?** The side that loses its host cannot tell a break of 1.9 s from one of an hour until it has found the other side again.
Serving on would be stale for that moment after every break of nearly 2 s. So it holds reads from the end of its last proof (1.85 s after the cut, in the simulator) until the old host
has been out of its view for 2 s (2.70 to 2.83 s, 8 runs). The 0.7 s that the view takes to lose a node is thus the time that it has to find one again.
Counting from the first silence would save 0.35 s. I did not build it: a link that ends with a goodbye has no such lag, and the margin is what makes the rule hold.
The hold ended watches, whose limit was 1.2 s; a fault test caught that, and the limit is now the lease.

**Is a write from just before the split owed at the merge?** Owing everything that a proof had named is simpler. But a proof now overtakes a lost batch, so about any healthy site could end a split
owing three records, which only a parcel of the whole backlog can bring: no reads for the whole merge. So records that were under 2 s old count as the other side's.

**A cache that changes sides** used to refuse every read for as long as the split lasted. The design asks for one rule, so it now serves once the split is real, like the keepers around it.
Two scripts required the old behaviour. They now require no stale read before the split is real, service after that, and the debt's return at the merge.

**A node that starts during a merge** gets no exemption, as in 0.1.0, and answers no read until the merge is done (9 to 12 s in a script with a 3 Mbit/s link). Taking its keeper's exemptions would mend that,
but it cannot know what it owed before it stopped. Left as it is.

## Wrong guesses
A reader who had not written the barrier found these, each with a script (`serving_test.go`, `fresh/overlap_test.go`).

- I restarted every count at each stall of 300 ms. A busy host then never saw a real split, and its island answered no read for 10 s of 10. Short stalls are now left out of the count.
- A host that had restarted 1.7 s before a heal owed the whole backlog, and the mesh saved nothing until it had it. All other nodes lapsed with it, so none replaced it.
  I had a special case for a debt that returns; now any node that owes for 0.5 s in a new epoch stops being ready.
- I judged another island by its listed holders. A standby that was back from a real split then excused its host's short break. Hosts count too, also those of openings that the node missed.
- A host's short stall, followed by the death of two caches, held the whole mesh's reads for 1.8 to 2.2 s. Only the stalled node doubts now.
- With 300 origins a verdict cost 34 to 89 µs at every step of the loop. It is now kept until something changes: 0.2 µs.

The thaw of two leaders passed on the old code at first. It needs the standby to wake a moment before the host, so that the host never elects anybody else.

## Small gaps
With the barrier alone, a site behind a relay that had lost its keepers refused reads until that relay had its whole copy. Asking for every recent batch on such a relay would double 4 s of the feed on a link that is already full.
Instead a whole node names the gaps that its reads have waited 100 ms for, and a relay fetches just those from a neighbour's recent batches.

## What the oracle and the audit found afterwards
The scripts all passed before any of these was known. The oracle by records failed 228 of 1,000 seeds at `fbb16dd`. With the barrier,
the last three sweeps before the final fixes failed 2 of 3,000, 2 of 2,500 and 3 of 3,500.

| Fault | Fix |
|---|---|
| A node lost its peers, froze before the split was real, and served on its old verdict | A verdict is *wary* while the missed nodes could be an island, and does not outlast a freeze |
| A woken node trusted the report of a host that had itself just started or woken | `Watched`: that host must have run long enough, and miss no rival |
| Records that only a former host had counted as out of reach, though that host was in view | `former` keeps those hosts as holders |
| A node that had been alone took the whole mesh for "the other side" | `Alone` gives it no exemption, like a start. The audit found this |
| A conditional write on a lagging site acted on an old value in a short break | `Unwaived`. The audit found this too |
| A fast boot clock made 1.99 s a real split | `splitAfter` is 2 s on the fastest clock |
| Records never fell due in an island with no proofs | They age at each change of view |
| All keepers of a lagging site restarted in a split, and forgot their debt | The meta file keeps it |
| A slow opening of the disk counted as a freeze | It no longer does. This probably caused the 0.86 s at a host's restart in `district`, against 0.20 s |
| A host froze for 5.7 s between its call and its opening, and took a report from before the freeze as news | Only a call from after the wake counts (seed 100381) |
| A restarted host lost one node that it had met for 0.8 s, and which alone had a write | Until it has vouched once, a host waits out the loss of any node, not only of an island (seeds 101487, 112553, 112794) |

Other failing seeds were the oracle's own errors, and `second-reading.md` judges those corrections.

**The cost.** In `district` the read hold raised read p99.9 from 40 to 765 ms. On a starved `tidewater` the wait at a split went from 2.1 to 11.0 s (one run each).
My guess is that held reads fill the connections and then come all at once; I have not profiled it. Dating an absence from the first silence, as above, is the first thing to try.

## What came next
At `7624098` about one seed in 1,100 still showed a stale read. `accounts.md` has the causes, and the two rules that replaced `Beyond`, `Watched`, `unheard` and `former`.
