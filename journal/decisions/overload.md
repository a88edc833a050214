# A full link must cost time, not the island

**Problem.** Three times, load near a limit turned into a collapse that lasted. The worst was random drill 14 (12.5 s, 36,375 uncertain
answers), with the host alone at its site behind 8 Mbit/s. Real drills repeated it about half the time, which was too coarse to learn from.
It was solved once the simulator could offer a scenario's whole load (`Peak`): 2 s a run, the same every time, with every queue in view.

## What it was
Six nodes, 2,600 writes/s over two 8 Mbit/s links, with a split, a pause and a kill. Ranges are over 6 to 8 seeds.

| Step | Longest wait | Uncertain answers |
|---|---|---|
| The standby gets each write once, and shows it from its tail; writes and feed take turns on a link | 9.4 to 12.5 s | 5,400 to 27,300 |
| A late answer brings a question, not a resend; the request window halves when answers are slow | 4.9 to 8.4 s | 390 to 4,100 |
| A link starts at 1.6 times the feed, not at 32 Mbit/s, and remembers an overflow | 2.4 to 2.9 s | 120 to 160 |

The first step alone took real drills from 2 collapses in 4 to none in 8, and I nearly stopped there. The simulator showed that it had only moved the edge.
With the final code, 2 of 16 seeds still reach 4.4 and 5.3 s, when five epochs fall within 4 s; none collapses.

- **Resends.** A requester sent its whole window again when answers were late. On a reliable link, late means queued, so each resend made the next
  one due. Now it sends an empty bundle, and the host says whether anything before it is missing.
- **Overshoot.** A burst of 170 kB needs 0.17 s of such a link. Sent at 32 Mbit/s it lost 60%, and took about 0.7 s on each of three hops.

At 9,000 writes/s, twice what the links carry, for 15 s of a 30 s run: before, 12,000 to 18,000 writes were saved, 380,000 answers were uncertain, and the
nodes had not converged 30 s after quiet. Now 92,000 to 119,000 are saved, and 6,000 to 12,000 answers are uncertain. The rest get `TRYAGAIN`.

## What failed
- `86fee30`: the shrinking window alone, and a host that waits for the standby to show a batch. Final rates were 0 to 2,500 a second. I had guessed that one queue was to blame.
- The first window took any stall for congestion. Behind a satellite it fell to 2 kB, and a host's new address cost 12 s. Its floor now grows with the round trip.
- Remembering an overflow pinned a satellite link at 0.7 Mbit/s after a neighbour's burst. It may now always return to twice the feed.
  Twice its own recent rate worked as well, but overflowed a flooded link twice as often.
- A feed was turned off after one slow second, which a stall also causes. Catching up at the lowest priority was then slower than waiting. It now needs three.

A host's new address behind the satellite (`backcountry`) had taken 4.3 to 6.0 s. A link now follows a peer that is sending from an address
which answers, without a whole search: 1.9 to 3.7 s in 16 simulated runs with every node a keeper.

## Since then
Later floors undid some of this; [thin-links.md](thin-links.md) has the repair.
The window that halved is gone. Each keeper sized it alone, so far sites lost out to near ones, which filled the feed that their answers waited in.
Credit from the queues and [admission at the app's node](admission.md) replaced it. At five times capacity, each node of a chain of three sites now saves 441 to 448 writes a second.

## The standby's tail
On two cores, proposals once starved the feed to the standby, its tail reached 64 MiB, and it reported a bad disk. It still withholds its
confirmations while its tail is a quarter full. Slowing the host for any other lagging node would let one thin link throttle the mesh.

## Too few processors
A full-size run that lost its cores never recovered. A stale keeper tried each of up to 65,536 waiting reads at every step; such reads are now parked.
Links also took a busy processor for a queue and slowed down, so both ends now subtract the time that a packet lay in the socket.
Two later runs beside 10 to 20 cores of other work kept serving and lost nothing, but broke the 5 s promise, with waits of 12.6 and 15.7 s.
