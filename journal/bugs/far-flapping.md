# Flapping on a long path stopped a side for over 5 s

**Found by** a model-run tester of elections (`test/cases/short-outage/far-flap-waits-over-5s`), and the grid of `TestBothSidesOfAFlappingPathServe`.

**Causes, and fixes.**
- A node knew that a path was down only from missing acks, which takes 1.4 s on a round trip of 700 ms, and it needed three failures. To hear nothing at all for 0.5 s is quicker and firmer, and now one earlier failure is enough with it.
- With short drop-outs the link lived and carried nothing for 14 s. Each resend left one round trip after its path came back, which was in the next drop-out. A link that keeps breaking now repeats what is late every 100 ms, so such a path works and needs no second host.
- The host's side never counted breaks on links to its children, and refused reads until those timed out.

**Tests.** Two more timings in that test, which fail on 5 seeds of 5 without the fix.

**What failed on the way.** A new link hears nothing for its first round trip. That passed for silence, and made a second host on a 1.6 s path. Silence now counts from the first packet.
In storm 210200904, two swaps passed for two breaks, and a side left a link that had just moved to a working path. It served old reads. Any path's packets now end a silence, and a move clears the breaks (`TestASwapIsNoBreak`).

**Cost.** Up to 120 KiB/s of repeats for each late stream, for 5 s after two breaks.

**Still open.** See the [known failures](../../docs/known-issues.md). After a parting, reads wait 2 s more for the split to be real. To part sooner would make more second hosts.
The case itself, with breaks of 1.5 s in every 2.5 on a 500 ms path, is now a race: 3 runs of 4 held, and one went 7.7 s with no write. Proofs get through in each meeting, so the side counts as served,
while the write of an app that waits for its answer runs into each break. Counting a node's timed-out writes as lack of service was tried and dropped: 2 runs of 8 still took 5.2 and 5.4 s,
and the simulator showed no gain. The node whose writes time out is often not the one whose link shows the breaks.

## Two drop-outs parted a camp that was only lagging

**Found by** a model-run tester of the fix (`test/cases/one-host/two-dropouts-part-lagging-camp`). Locks went to both sides, and a read was 10 s old.

**Cause.** The quicker rule blamed two failures for any lack of service, also one that a thin link had caused long before.

**Fix.** Two failures are enough only if the service ended with the first. **Test.** `TestTwoDropOutsPartOnlyASideThatTheyHaveStarved`.

## A change of standby renewed a split

**Found by** storm 210601494, with two hosts 5 s after the last fault. Between two epochs of one host, its side greeted the other. It then took its own host for a new one, closed those links, and held them down again.

**Fix.** Only another host closes such links. **Test.** `TestOnlyANewHostClosesLatecomers`.

## A pause passed for a very long path

**Found by** storm 583000402, in which a side waited 6 s and would have waited 24 s. An offer had lain 4.8 s in a paused node's socket, and a search allows five such round trips.

**Fix.** Answers that took over 2 s earn no longer search. A shorter pause can still earn up to 10 s, if its handshake is then cut off. The storm is its only test, until a message changes.

## One break counted as two

**Found by** a model-run tester of the fix (`test/cases/one-host/one-break-counts-as-two`). One break of 1.7 s gave a lagging camp its own host.

**Cause.** A long break is noted at the first packet after it. The link was still quiet then, which counted as a second failure.

**Fix.** A quiet link counts only if it has had an ack since its last break. **Test.** `TestOneBreakCountsOnce`.

**Still open.** A node that has the far site's name, and stands on this side of the radio, passes for a sound path there. The side then never parts, and saves nothing while the flapping lasts (`test/cases/short-outage/visitor-stops-parting`).
