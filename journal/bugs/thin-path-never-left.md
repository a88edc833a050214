# A path too thin for the feed was never left

**Found by** a drill of faults in the field, in which a radio drops to 1 Mbit/s beside a wide tunnel.

**How it showed.** Three sites saved almost nothing for as long as the fault lasted: 21% of all writes.

**Cause.** Links and trees chose by round trip, and the radio still had the least.

**Fix.** One measure: what a path delivers while live traffic is late on it (`link/thin.go`). The link moves to another path, or the tree goes round. Only a trial with filler takes the mark off, so nothing goes back on a timer.
A false mark costs a detour until the first trial, and never a link.

**Tests.** `TestALinkLeavesAThinPathUntilItHasMended`, `TestAnOnlyPathIsThinForAsLongAsItCannotCarryTheFeed`, `TestASoundPathIsNotThin`, and `TestTheFeedGoesRoundAThinRadioUntilItHasMended` in the simulator.

**What failed on the way.**
- Delivery was first measured by how far the stream was whole. One lost packet holds that back, so a sound path with a burst, or a satellite after a drop-out, counted as thin in most seeds. It now counts acked bytes.
- Only the feed was watched. With the host behind the thin link it is the writes that are late, and the mark took 9 s.
- A link that moved to a tunnel became longer than the other links on the same radio, so the tree tried each of those in turn, for 10 s. The advert now keeps the thin path's cost, and the others are taken to share it.

**Cost.** Two bytes in a ping, one in each advertised link, and a short burst of filler every 4 s on a thin path. Two radios of about the same round trip, between the same gateways, count as one in the tree.
