# A path that dropped large packets stopped most of the mesh

**Found by** a drill of faults in the field, in which a radio starts to drop packets of over 1,100 bytes.

**How it showed.** A fifth of all writes were never saved, and the nodes never agreed, though a tunnel offered a way round.

**Cause.** Pings and acks are small, so the link stayed up and kept the best round trip. Each full packet was lost, and resent at the same size.

**Fix.** The link falls back to 548 bytes, and tries a large packet each second (`link/size.go`). That also works where there is no other path.
If small packets cannot carry the feed, the path is [thin](thin-path-never-left.md) like any other.

**Tests.** `TestAPathThatDropsLargePacketsCarriesSmallOnes`, `TestLossAndDropOutsLeavePacketsLarge`, and `TestAnOnlyRadioThatDropsLargePacketsCarriesTheFeed` in the simulator.

**What failed on the way.** Six runs of lost large packets were at first enough. A queue that overflows by 60% gives that too, and the false alarm restarted the pacing, which overflowed again. It now takes twelve.

**Cost.** Over twice the packets on such a path, for the same bytes.
