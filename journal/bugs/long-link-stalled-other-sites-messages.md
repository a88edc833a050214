# One subscriber behind a satellite stalled the messages between other sites

**Found by** a model-run tester of the late fixes. It came with the slowing of publishers for a busy node, so 0.4.0 does not have it.

**How it showed.** With no fault, small messages between two sites on a fast link came 11 to 20 s late, while a third site's link of 600 ms was full.

**Cause.** A node holds messages back for a neighbour that is busy, but not for one whose link is full. It told them apart by the link's unsent bytes, and on a long link most are in the air.

**Fix.** It counts the bytes that the link has yet to acknowledge.

**Test.** `TestAStuckLinkHoldsBoundedMemory`, whose stuck link now has its bytes in the air, and the case `stress/long-link-stalls-other-sites-messages`.

**Cost.** None.
