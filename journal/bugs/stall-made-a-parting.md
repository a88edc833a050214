# A node took its own stall for a failing path

**Found by** the simulator, on a new seed (500006754).

**How it showed.** A node had been paused twice. Then the host and standby were paused for 0.6 s. As they woke they parted from that node, over sound links. There were two hosts, and a read was over 2 s old with no real split.

**Cause.** A node parts only from a link that is down now. One that has just woken has heard none of its links. The view allowed for freezes of over 1 s only.

**Fix.** The node tells the view when its last stall of 0.3 s ended, and no link counts as down until it has had time to answer since (`view/parting.go`).
Restarting the whole count at each stall, as a long freeze does, would keep a node that stalls every few seconds from ever parting.

**Test.** `TestANodeDoesNotPartFromAPathForItsOwnStall` fails without the fix. The seed passes with only this change, with no parting at that moment.
