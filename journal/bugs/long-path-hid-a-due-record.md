# A long path made a due record count as the other side's

**Found by** the simulator, on a new seed (390000141).

**How it showed.** A site was 2.25 s behind when its host and standby died. When the standby came back from a real split, the site served reads without a write that had been due before it.

**Cause.** A node decides what was due at a break when its view shows the break. It took that to be two of the island's longest round trips later. A link that had come up
behind a queue was advertised at 0.74 s, so the node allowed 1.5 s where the view had taken 0.9. One satellite anywhere in the mesh did the same for every site.

**Fix.** Records that a proof has named are aged as if the view took 0.5 s, on any path. For records that no proof has named, only the node's own path to the host counts (`fresh/barrier.go`).

**Test.** `TestALongPathDoesNotMakeADueRecordTheOtherSides`. Both its cases fail without the fix.

**Cost.** Behind a long link, the last records that were on their way at a split are due at the merge, so their keys are refused until they have come.

**Left.** A node whose own path is long may have had no proof for 2 to 3.5 s, and then see the break quickly. What the host saved in the first part of that time is still exempt.
With 0.5 s there too, nearly every split over a satellite would lose its whole exemption.

That was [fixed later](near-break-on-a-long-path.md).
