package member

import (
	"slices"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/status"
	"atoll/internal/mesh/view"
)

const keptHostChanges = 16

// hostLog remembers the last few changes of host, for operators.
type hostLog struct {
	last    epoch.Epoch
	count   uint64 // leaves out the first host of this boot
	changes []hostChange
}

type hostChange struct {
	at       time.Duration
	from, to epoch.Epoch
	why      string
}

// noteHost explains the step to o, if that has another host.
func (n *Node) noteHost(now time.Duration, o *epoch.Opening) {
	h := &n.hostLog
	from, to := h.last, o.Epoch
	if h.last = to; from.Host == to.Host && from.Boot == to.Boot {
		return
	}
	if !from.None() {
		h.count++
	}
	why := whyHostChanged(n.view, from, o)
	h.changes = append(h.changes[max(0, len(h.changes)+1-keptHostChanges):], hostChange{now, from, to, why})
	n.env.Log.Info("host changed", "from", from.Host, "to", to.Host, "why", why, "epoch", to.String(), "standby", o.Standby, "members", len(n.view.Members))
}

// whyHostChanged applies the election's rule to the old host and the new, as v shows them.
func whyHostChanged(v *view.View, from epoch.Epoch, to *epoch.Opening) string {
	old, next := v.Member(from.Host), v.Member(to.Epoch.Host)
	hostedApart := func(p epoch.Parent) bool { return p.Epoch.Host == to.Epoch.Host }
	switch {
	case from.None():
		return "this node started"
	case old == nil:
		return "the old host is unreachable"
	case old.Boot != from.Boot:
		return "the old host restarted"
	case old.Slow():
		return "the old host's disk or processor is slow"
	case !old.DiskOK:
		return "the old host's disk failed"
	case old.Cache && old.Standing == view.Joined:
		return "the old host is stopping, and handed over"
	case len(to.Foreign(from)) > 0 || slices.ContainsFunc(to.Parents, hostedApart):
		return "islands merged"
	case next != nil && view.Outranks(next, old):
		return "a node of higher rank is ready"
	case next != nil && next.Standing > old.Standing:
		return "the old host fell behind"
	}
	return "the new host cannot reach the old one"
}

func (h *hostLog) describe(at func(time.Duration) time.Time) []status.HostChange {
	changes := []status.HostChange{}
	for _, c := range h.changes {
		changes = append(changes, status.HostChange{Time: at(c.at), From: c.from.Host, To: c.to.Host, Epoch: c.to.String(), Why: c.why})
	}
	return changes
}
