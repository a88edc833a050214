package view

import (
	"cmp"
	"slices"
	"time"
)

// A link advertises a path that cannot carry the feed; see link/thin.go. It stays in the graph, so the
// island stays whole and has one host. Trees go round it if they can.

// A thinPath is a link's account of such a path. It is zero if there is none.
type thinPath struct {
	cost  time.Duration // of the link when it found that
	inUse bool          // it has no better one
}

// stepThin advertises what the links have measured.
func (m *Mesh) stepThin() {
	changes := m.links.ThinChanges()
	if changes == m.thinChanges {
		return
	}
	m.thinChanges = changes
	for _, nb := range m.neighbours {
		var thin thinPath
		if info, _ := m.links.Peer(nb.node.id); info.Thin || info.LeftThin {
			thin = thinPath{cmp.Or(nb.thin.cost, nb.cost.value), info.Thin}
		}
		if thin != nb.thin {
			nb.thin = thin
			m.own.changedUrgently()
		}
	}
}

// thinEdges lists the edges that have a thin path, with that path's cost.
func (g *graph) thinEdges() (edges []Edge) {
	for _, a := range g.members {
		for i, l := range a.Links {
			if b := g.bySlot[a.peers[i]]; l.thin.cost > 0 && b != nil {
				edges = append(edges, Edge{a, b, l.thin.cost})
			}
		}
	}
	return edges
}

// isThin reports whether an edge uses a thin path. One that has found none is taken to share another's if it joins the same
// sites, is not much longer, and has an end that reaches the other's far end too. Or routes would try each link of a radio in turn.
func (g *graph) isThin(from, to *Advert, edge Link) bool {
	if edge.thin.cost > 0 {
		return edge.thin.inUse
	}
	return slices.ContainsFunc(g.thin(), func(thin Edge) bool {
		a, b := from, to
		if a.Site != thin.A.Site {
			a, b = b, a
		}
		return a.Site == thin.A.Site && b.Site == thin.B.Site && edge.Cost <= thin.Cost*3/2+costSlack &&
			(slices.Contains(a.peers, thin.B.slot) || slices.Contains(b.peers, thin.A.slot))
	})
}

// HasThinPath reports whether the link has a path that cannot carry the feed.
func (l Link) HasThinPath() bool { return l.thin.cost > 0 }
