package member

import (
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/island/order"
	"atoll/internal/mesh/view"
)

// drainLimit is the longest that a host holds writes back ahead of a handover.
const drainLimit = 250 * time.Millisecond

// A handover is a change of epoch for a polite stop. Over a long link, a write that met
// one would run out of time if it had to wait for the last epoch's tail and the next one's proof.
type handover struct {
	incumbency incumbency
	origins    origins

	drains     *order.Host
	drainsFrom time.Duration
	orderly    bool // the followed epoch began with one, so writes need not wait for its proof
}

// handsOver reports whether this node hosts an epoch that a stop is about to end.
// It then orders nothing, so that the epoch leaves no tail.
func (n *Node) handsOver(now time.Duration) bool {
	h, ok := n.duty.(*order.Host)
	if !ok || !n.retiring && !n.stops(h.Partner()) || n.view.Tree(n.cfg.ID).RoundTrip(h.Partner()) > drainLimit/2 {
		return false
	}
	if n.handover.drains != h {
		n.handover.drains, n.handover.drainsFrom = h, now
	}
	return !h.Sealed() && now-n.handover.drainsFrom < drainLimit
}

// draining reports whether the handover should wait for writes that are on their way to the disks.
func (n *Node) draining(now time.Duration) bool {
	return n.handsOver(now) && !n.handover.drains.Drained()
}

func (n *Node) stops(id string) bool {
	m := n.view.Member(id)
	return m != nil && m.Stopping()
}

// noteHandover comes before the node follows o. A standby that is no member yet must wait for the first proof; see newcomers.
func (n *Node) noteHandover(o *epoch.Opening) {
	last, standby := n.barrier.Following(), n.view.Member(o.Standby)
	_, sealed := o.MarksOf(last.Epoch)
	n.handover.orderly = sealed && len(o.Parents) == 1 && o.Partial == nil && n.lease.Met() &&
		(n.stops(last.Epoch.Host) || n.stops(last.Standby)) && standby != nil && standby.Standing == view.Ready
}
