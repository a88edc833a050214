package sim

import (
	"slices"
	"time"

	"atoll/test/drill/netmodel"
	"atoll/test/drill/scenario"
)

// Two nodes that both move before either has heard of the other's move have strayed: each
// knows only a dead address. The guarantees assume that this is not all that joins two islands,
// so such a path joins nothing until one of its ends sends to the other's present address.

const (
	// lookEvery is how often a process looks at its interfaces.
	lookEvery = 5 * time.Second
	// advertTime is how long a whole mesh may take to hear of what a node saw there.
	advertTime = 2 * time.Second
	// sightingTime is the same for a neighbour, and the address on the path in use.
	sightingTime = time.Second
)

// Move gives a running node new addresses, which its process sees at its next look.
// A scenario's readdress is never seen, as behind a NAT.
func (w *World) Move(m *Machine) {
	for _, r := range w.network.wouldStray(m) {
		w.network.strayed[r] = true
	}
	m.movedAt, m.knownFrom = w.now, forever
	w.Apply(scenario.Event{Do: scenario.DoReaddress, Node: m.ID})
	p := m.process
	w.After(lookEvery-(w.now-p.startedAt)%lookEvery, func() {
		m.inLoop(p, func() {
			m.Node.SetAddresses(w.network.addresses(m))
			m.noteLook()
		})
	})
}

// noteLook says that the node's process knows its own addresses.
func (m *Machine) noteLook() {
	if m.knownFrom == forever {
		m.knownFrom = m.w.now + advertTime
	}
}

// wouldStray lists the paths, both ways, on which m may not know where the other end is.
func (n *network) wouldStray(m *Machine) (routes []netmodel.Route) {
	now := n.w.now
	for _, peer := range n.w.machines {
		if peer == m || now >= peer.knownFrom {
			continue
		}
		info, linked := m.Node.Link(peer.ID)
		for _, link := range n.media(m) {
			if !linked || info.Addr != address(peer, link) || now < peer.movedAt+sightingTime {
				r := netmodel.Route{From: m.index, To: peer.index, Link: link}
				routes = append(routes, r, reverse(r))
			}
		}
	}
	return routes
}

// wholeAfterMove reports whether the mesh would be one island if m moved now.
func (n *network) wholeAfterMove(m *Machine) bool {
	straying := n.wouldStray(m)
	parts := components(n.islands(), func(a, b int) bool {
		return n.anyPath(a, b, func(r netmodel.Route) bool { return n.twoWay(r) && !slices.Contains(straying, r) })
	})
	return !slices.ContainsFunc(parts, func(part int) bool { return part != 0 })
}

// noteFound takes a packet that is sent to its target's present address.
func (n *network) noteFound(r netmodel.Route) {
	if n.strayed[r] {
		delete(n.strayed, r)
		delete(n.strayed, reverse(r))
		n.w.After(0, n.w.noteIslands) // the sender is in the middle of a step
	}
}
