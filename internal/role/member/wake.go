package member

import (
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
)

// A host that wakes from a freeze finds packets that may be as old as the freeze,
// and its standby may have given it up since. So it commits nothing until the standby
// has acked a packet from after the wake. That costs one round trip, and no election.
// A standby that wakes likewise waits for its host's ack before it says what it has synced.

// partnerReached reports whether the other node of the epoch has had a packet since the last freeze.
func (n *Node) partnerReached() bool {
	info, _ := n.links.Peer(n.duty.Partner())
	return info.ReachedAt >= n.wokeAt
}

// onSynced takes a standby's word of how much it has synced. Each says all that the earlier ones did.
func (n *Node) onSynced(now time.Duration, msg []byte) error {
	if !n.partnerReached() {
		n.heldSynced = msg
		return nil
	}
	n.heldSynced = nil
	return n.duty.Message(now, wire.KindSynced, wire.NewReader(msg[1:]))
}

func (n *Node) retrySynced(now time.Duration) {
	if n.heldSynced != nil && n.duty != nil {
		n.closeIfUnreadable(now, n.duty.Partner(), n.onSynced(now, n.heldSynced))
	}
}

// explainSilence tells a new link's peer of a freeze that has just ended. It would take that for a flapping path, and be slow to see a crash.
func (n *Node) explainSilence(now time.Duration, peer string) {
	if n.wokeAt > 0 && now-n.wokeAt < time.Second {
		n.links.Send(peer, link.Control, []byte{wire.KindWoke})
	}
}
