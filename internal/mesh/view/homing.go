package view

import (
	"slices"
	"time"
)

// A node that is alone calls on everyone, and links to all of its site that answer. But a leaf that has been
// frozen, or has just started, has most likely lost nothing but its own turn. So it first tries its hubs alone.
//
// If the keepers have really gone, all the leaves find out together. They then join in by rank, in rounds that double,
// and until its turn each calls only on those that have. The first three are the next hubs, and usually bring the site back.

const (
	// headStart is how long those get, in time that the leaf runs.
	headStart = 250 * time.Millisecond
	// turnGap is the time between those rounds.
	turnGap = headStart / 2
	// A link that fails within ownFault of a freeze is put down to that.
	ownFault = time.Second
)

type homing struct {
	wokeAt time.Duration // from a freeze
	until  time.Duration
	limit  time.Duration // however often it is frozen

	orphanedAt time.Duration // when it lost its last keeper while it ran
	heirs      []*node       // the better nodes of its site that it had not just lost then, best first
}

func (h *homing) begin(now time.Duration) { h.until, h.limit = now+headStart, now+lostLength }

// Woke notes that the node has not run since frozeAt. Call it before the packets that have waited.
func (m *Mesh) Woke(frozeAt, now time.Duration) {
	h := &m.homing
	if h.wokeAt = now; frozeAt < h.until {
		h.until = min(h.until+now-frozeAt, h.limit)
	}
}

// lostHub starts the hubs' head start if a freeze explains the loss of one, and else that of their heirs.
func (m *Mesh) lostHub(now time.Duration) {
	h := &m.homing
	keeps := func(nb *neighbour) bool { return nb.node.member && m.adverts[nb.node.slot].soundKeeper() }
	switch {
	case now-h.wokeAt < ownFault:
		h.begin(now)
	case m.own.next.bare() && m.self.inSite >= hubs && !slices.ContainsFunc(m.neighbours, keeps):
		h.orphanedAt, h.heirs = now, nil
		for _, n := range m.ranked()[:slices.Index(m.ranked(), m.self)] {
			if n.site == m.self.site && !n.forgotten() && !n.justLost(now) {
				h.heirs = append(h.heirs, n)
			}
		}
	}
}

// ahead lists the heirs whose turn has come, or none once this node's has.
func (h *homing) ahead(now time.Duration) []*node {
	if len(h.heirs) == 0 {
		return nil
	}
	count := hubs << min((now-h.orphanedAt)/turnGap, 16)
	if count > len(h.heirs) {
		return nil
	}
	return h.heirs[:count]
}

// ownHub reports whether a node has been a hub of this site, or would be.
func (m *Mesh) ownHub(now time.Duration, n *node) bool {
	return n != m.self && n.site == m.self.site && (n.inSite < hubs || n.justLost(now) || slices.Contains(m.homing.ahead(now), n))
}

// triesHubs reports whether this node should dial no others yet. That lasts while a starved one is linking up with them.
func (m *Mesh) triesHubs(now time.Duration) bool {
	if m.homing.ahead(now) != nil {
		return true
	}
	if len(m.view.Members) > 1 || m.own.next.Standing > Member || m.self.inSite < hubs {
		return false
	}
	return now < m.homing.until ||
		now-m.homing.wokeAt < ownFault && slices.ContainsFunc(m.neighbours, func(nb *neighbour) bool { return m.ownHub(now, nb.node) })
}

// probeHubs stands in for all other probes meanwhile.
func (m *Mesh) probeHubs(now time.Duration) {
	period := m.probes.sweeps[lostPeers].period
	for _, n := range m.ranked() {
		if m.ownHub(now, n) && now-n.dialledAt >= period {
			m.dial(now, n)
		}
	}
	m.probes.at = now + period
}
