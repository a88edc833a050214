# A gap before a satellite stopped a site's writes for 9 s

**Found by** a drill that had passed on 0.2.0: 1.4 s of silence, then a 640 ms, 3 Mbit/s path, under 900 writes/s.

**Cause.** Since the far site [elects no host](second-host-before-a-real-split.md) in such a break, it must rejoin and catch up. That took three and a half round trips to join the views,
two to subscribe and ask, and then a backlog with no repairs, in which each loss cost one more. Compare-and-sets waited for all of it, since they read first.

**Fix, and what each step gained.** The longest wait from the heal, in virtual time, over 4 to 12 seeds. Each row includes those above it.

| Step | Wait |
|---|---|
| Before (one seed) | 6.7 s |
| A link resumes with no handshake, so views join in two round trips | 5.9 to 7.3 s |
| The feed goes on where it stopped as soon as the link is back, ahead of new batches | 4.9 to 6.7 s |
| A new long link sends repairs from its first packet | 4.5 to 5.2 s |
| A requester expects no answer sooner than its route's round trip. It had held writes back as overdue | 4.2 to 5.1 s |

Real drills were then worse than before, at 11 to 14.7 s, for reasons that the simulator's load did not have:

- The new link started at 0.9 MB/s, the rate of the drill's first filling of the store, and lost a third of its packets for 5 s. A long link now starts from the present feed. The rate that had lasted 5 s was tried first, and was still too high.
- Writes that timed out in the break shrank their node's window to 33 KiB, too little for its apps. A late write now does not count if its route broke and nothing was answered meanwhile. Silence alone was tried first, but a full queue is silent too, as `TestLateReceiptsFreeTheWindow` showed.
- A queue whose writes all left just before their deadlines never drained, since only answers widen the window. Such writes are now refused. By itself that gained nothing in the drill.

**Tests.** Those in `link/sequel_test.go`, `TestAFeedOnALongPathGoesOnWhereItStopped` and `TestABreakShrinksNoWindowAndAWriteThatCannotBeAnsweredIsRefused`.

**What failed on the way.**
- Asking for the gap early, but as backlog, gave 5.6 to 7.4 s.
- A woken node answers old probes first, so its peer began a handshake and then resumed the link. The handshake that was left over passed for a very long path, and held an election for up to 9 s in four storms of 1,800.
- Presuming 2% loss on all eight new links overfilled the satellite with repairs. It is 1%.
- The resumed feed at first came from a node outside the view. A camp that then elected a host held records that its other keeper had waived, and that one served an old value in the flapping grid.
  Nothing now passes either way until the parent is in the view.

**Cost.** A probe and an offer are a byte longer, and a node keeps about 200 bytes for each peer that it has had a link to. After such a break, answers wait behind up to 1 MiB of missed batches.
