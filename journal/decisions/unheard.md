# Trust a peer only while it hears this node

**Problem.** After a one-way cut, a node that still heard its parent served reads for 2.6 s (seeds 521837, 521941), and records
crossed for 2 s (525174). A host that woke from a freeze committed on an ack that had waited in its socket (403311).

**Wrong guess.** `oneWayGrace` was the suspect. But in 525174 the *deaf* end kept the link: it had just been paused, and a late
step earns up to 1.5 s of grace. Less grace would bring back the false drops that it cures, so no timeout changed.

| Option | Cost | |
|---|---|---|
| Date a proof no later than the child's last ask | Up to 500 ms of every lease, which a failover needs | Not built |
| End the lease 2 s after the last packet that a peer acked | One more atomic load in a read | Chosen |
| Send no messages after 1 s without acks | A round trip when the peer is back | Chosen |
| A host seals after a long freeze | An election, and a gap below whatever limit spares a busy machine | Not built |
| A woken host commits once its standby acks a new packet | A round trip after a stall of 300 ms | Chosen |

**Cost, in the simulator.** Six seeds of `backcountry`, with and without the three changes: 1,162 and 1,175 reads refused of about
525,000, and 425 and 424 links dropped for silence. On a full 3 Mbit/s link, at three loads, the counts were equal.

**Left.** A node other than the host that is frozen whenever its two leaders run could still get a saved answer while the checker
calls it alone. That write is rightly saved, and no seed has shown it.
