# A flapping or faded radio was never left for a sound path

**Found by** model-run testers of the mesh and of reads (`test/cases/short-outage/flapping-radio-beside-sound-path`, `short-outage/faded-radio-never-left`).

**How it showed.** A site served nothing for the whole 25 s of the fault, beside faultless paths.

**Cause.** The link outlived each drop-out, and the tree weighed only its least round trip.

**Fix.** Adverts mark a link that keeps breaking, or loses over 40%, and the tree goes round it.

**Test.** `TestAFlappingRadioIsLeftForTheSoundPathsBesideIt`. The fade has only its case.

**What failed on the way.**
- A link saw one break in three. It read the outward half from the first ack after the break, which the next break often took. Every ack now has a count of gaps.
- Marking each link by itself made the route try every link of one radio in turn. A node now marks them together.
- Two drop-outs of 0.3 s were at first enough, and sent a heavy feed over a thin spare for 10 s (`test/cases/short-outage/two-blips-send-feed-over-thin-link`, by a model-run tester of the fix).
  A node now asks for a detour only once it is unserved, and gives up one that does not help (`TestDropOutsThatCostNoServiceChangeNoRoute`).

**Cost.** A byte in each ack and each advertised link. The tree still knows nothing of capacity, so a thin detour can be tried for 3 s.
