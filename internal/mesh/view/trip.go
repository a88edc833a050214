package view

import (
	"time"

	"atoll/internal/data/timers"
)

// An operator may say that no link is as long as a satellite, which shortens the waits at a split. A wrong word can give wrong
// answers, so the longest counts: of the nodes' settings, also those of nodes that are away, and of what they have measured.

const (
	tripUnit = timers.Trip(10 * time.Millisecond)
	// A younger link's round trip may be that of its handshake, on a busy node.
	measuredAfter = 5 * time.Second
)

// measureTrip raises this node's word for the rest of its run, since the path may return.
func (m *Mesh) measureTrip(now time.Duration, nb *neighbour, rtt time.Duration) {
	own, trip := &m.own.next, min(timers.Trip(rtt), timers.Satellite)
	if trip > own.longestTrip && nb.open() && now-nb.greetedAt > measuredAfter {
		m.log.Warn("a link is longer than --longest-trip; raise that on every node", "peer", nb.node.id, "round_trip", rtt, "longest_trip", m.setTrip)
		own.longestTrip = min(trip+trip/4, timers.Satellite)
		m.own.changedUrgently()
	}
}

// noteTrip completes a new view.
func (m *Mesh) noteTrip(v *View) {
	v.LongestTrip = m.own.next.longestTrip
	longest := m.self
	for _, n := range m.met {
		if n.member {
			n.longestTrip = min(v.bySlot[n.slot].longestTrip, timers.Satellite)
		}
		if n.longestTrip >= v.LongestTrip+tripUnit && !n.forgotten() {
			v.LongestTrip, longest = n.longestTrip, n
		}
	}
	if m.view != nil && m.view.LongestTrip == v.LongestTrip {
		return
	}
	if m.links.SetLongestTrip(v.LongestTrip); longest != m.self {
		m.log.Warn("another node is set to a longer --longest-trip, or has measured one, so this one uses that", "peer", longest.id, "longest_trip", v.LongestTrip)
	}
}
