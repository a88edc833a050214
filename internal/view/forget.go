package view

import (
	"errors"
	"slices"

	"atoll/internal/wire"
)

// Each node has a tenure: a count that is odd while it is forgotten. Any node
// can make an absent node's tenure odd, and only the node itself makes it even
// again, when it hears of that. Tenures flood and are saved, and the greater
// wins, so islands agree in whatever order they meet.
//
// Being forgotten keeps a node out of nothing. Its links, views and data are
// as before; it is only not missed.

// The refusals of Forget.
var (
	ErrUnknown = errors.New("no node of that name has been met")
	ErrAlive   = errors.New("the node is running in this island; stop it first")
	ErrAlone   = errors.New("this node is alone, so it cannot tell which nodes are running")
)

func (n *node) forgotten() bool { return n.tenure%2 == 1 && !n.member }

// Forget marks an absent node as retired, here and on every node that comes to
// hear of it. It reports false if the node was forgotten already.
func (m *Mesh) Forget(id string) (bool, error) {
	switch n := m.find([]byte(id)); {
	case n == nil || n.site == nil && n.tenure == 0:
		return false, ErrUnknown
	case n.member || n.neighbour != nil:
		return false, ErrAlive
	case n.forgotten():
		return false, nil
	case len(m.view.Members) == 1:
		return false, ErrAlone
	default:
		m.hearTenures(nil, []version{{n, n.tenure + 1}})
		return true, nil
	}
}

// hearTenures takes the greater of each tenure, and passes on those that are news.
func (m *Mesh) hearTenures(from *neighbour, tenures []version) {
	msg := []byte{kindTenures}
	for _, t := range tenures {
		n := t.node
		if t.seq <= n.tenure || t.seq >= maxSeq/2 {
			continue
		}
		if n.tenure = t.seq; n == m.self && n.tenure%2 == 1 {
			n.tenure, from = n.tenure+1, nil
			m.log.Info("this node had been forgotten, and is a member again")
		} else if n.forgotten() {
			m.log.Info("forgot a retired node", "peer", n.id)
		}
		msg = appendVersion(msg, n.id, n.tenure)
	}
	if len(msg) == 1 {
		return
	}
	m.touch()
	m.plan.schedule()
	for _, nb := range m.neighbours {
		if nb != from && nb.open() {
			m.send(nb, msg)
		}
	}
}

// sendTenures tells a new neighbour of every node that was ever forgotten.
func (m *Mesh) sendTenures(to *neighbour) {
	if msg := m.appendTenures([]byte{kindTenures}); len(msg) > 1 {
		m.send(to, msg)
	}
}

func (m *Mesh) appendTenures(b []byte) []byte {
	for _, n := range m.nodes {
		if n.tenure > 0 {
			b = appendVersion(b, n.id, n.tenure)
		}
	}
	return b
}

// loadTenures reads what follows the saved peers.
func (m *Mesh) loadTenures(r *wire.Reader) {
	for _, t := range m.readVersions(r) {
		t.node.tenure = t.seq
	}
}

// Known returns the sorted IDs of this node and of every peer ever met, but
// for those that are forgotten.
func (m *Mesh) Known() []string {
	return m.ids(func(n *node) bool { return n.site != nil && !n.forgotten() })
}

// Names is Known with the forgotten nodes, whose writes are still around.
func (m *Mesh) Names() []string {
	return m.ids(func(n *node) bool { return n.site != nil || n.tenure > 0 })
}

func (m *Mesh) ids(wanted func(*node) bool) []string {
	ids := make([]string, 0, len(m.nodes))
	for _, n := range m.nodes {
		if wanted(n) {
			ids = append(ids, n.id)
		}
	}
	slices.Sort(ids)
	return ids
}
