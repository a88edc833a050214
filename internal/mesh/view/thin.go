package view

import (
	"cmp"
	"slices"
	"time"
)

// A link advertises a path that cannot carry the feed; see link/thin.go. It stays in the graph, so the island stays whole
// and has one host. Trees go round it if they can. If not, it divides the island into sides, and the host belongs on the wide one.

const (
	// Past a thin link no copy keeps up, so even a satellite is better.
	thinWeight = 10 * time.Second
	// With no way round, the route stays on the link that it has. Each other would first overflow the path, to learn its rate.
	// After guessFor it tries the next, since that may be another radio.
	untriedWeight, guessFor = cacheWeight / 2, 20 * time.Second
	// longestQueue is how much longer a link can seem that came up while its path was full.
	longestQueue = 300 * time.Millisecond
)

// A thinPath is a link's account of such a path. It is zero while the view has none.
type thinPath struct {
	cost  time.Duration // of the link when it found that, or 0 if it has found none
	inUse bool          // it has no better one
	spare bool          // it has a second path that answers, and is not known to be thin
	old   bool          // it was found over guessFor ago
}

// stepThin advertises what the links have measured.
func (m *Mesh) stepThin(now time.Duration) {
	changes, g := m.links.ThinChanges(), m.view.graph
	if changes == m.thinChanges && g == m.thinGraph && now < m.thinAgesAt {
		return
	}
	m.thinChanges, m.thinGraph, m.thinAgesAt = changes, g, never
	for _, nb := range m.neighbours {
		if nb.node.site == m.self.site {
			continue
		}
		info, _ := m.links.Peer(nb.node.id)
		thin := thinPath{inUse: info.Thin, spare: info.Spare && (info.Thin || len(g.thin()) > 0)}
		if info.Thin || info.LeftThin {
			if thin.cost = cmp.Or(nb.thin.cost, nb.cost.value); nb.thin.cost == 0 {
				nb.thinAgesAt = now + guessFor
			}
			if thin.old = now >= nb.thinAgesAt; !thin.old {
				m.thinAgesAt = min(m.thinAgesAt, nb.thinAgesAt)
			}
		}
		if thin != nb.thin {
			nb.thin = thin
			m.own.changedUrgently()
		}
		if unlisted := !info.Spare && m.passesForAnotherPath(nb); unlisted != nb.unlisted {
			nb.unlisted = unlisted
			m.own.changedUrgently()
		}
	}
}

// passesForAnotherPath reports whether routes would take a search's leftover link for a way round the thin path that it is on.
// A full path holds up hellos, so only this node may know that it reaches the thin link's far end too.
func (m *Mesh) passesForAnotherPath(nb *neighbour) bool {
	g := m.view.graph
	if len(g.thin()) == 0 || nb.node.wanted || !nb.node.member || nb.thin.cost > 0 {
		return false
	}
	self, peer, edge := g.bySlot[m.self.slot], g.bySlot[nb.node.slot], Link{Cost: nb.cost.value}
	cell := func(a *Advert) int32 { return g.places()[a.slot].cell }
	return slices.ContainsFunc(g.thin(), func(thin thinEdge) bool {
		near, far := thin.A, thin.B
		if near.Site != self.Site {
			near, far = far, near
		}
		if !thin.whole || cell(near) != cell(self) || cell(far) != cell(peer) || !thin.costsLike(edge) {
			return false
		}
		return nb.unlisted || nb.open() && near != self && far != peer && m.nodes[far.slot].neighbour != nil && !thin.shares(self, peer, edge)
	})
}

// A thinEdge has a thin path, and that path's cost.
type thinEdge struct {
	Edge
	old   bool
	whole bool // see joinedWhole
}

func (g *graph) thinEdges() (edges []thinEdge) {
	for _, a := range g.core {
		if a == nil {
			continue
		}
		for i, l := range a.Links {
			if l.HasThinPath() && g.bySlot[a.peers[i]] != nil {
				b := g.bySlot[a.peers[i]]
				both, _ := a.edge(i, b) // the other end may find it thin much later
				edges = append(edges, thinEdge{Edge{a, b, l.thin.cost}, both.thin.old, g.joinedWhole(a.Site, b.Site)})
			}
		}
	}
	return edges
}

// thinWeight is what a thin path adds to an edge.
func (g *graph) thinWeight(from, to *Advert, edge Link) (weight time.Duration) {
	if edge.thin.inUse || g.onlyPath(from, to, edge) > 0 {
		return thinWeight
	}
	for _, thin := range g.thin() {
		switch {
		case edge.HasThinPath() || !thin.shares(from, to, edge):
		case thin.old:
			weight = thinWeight - untriedWeight
		default:
			return thinWeight + untriedWeight
		}
	}
	return weight
}

// shares guesses whether an edge uses the same path as a thin one. Routes would otherwise try each link of a radio in turn.
func (thin thinEdge) shares(a, b *Advert, edge Link) bool {
	if a.Site != thin.A.Site {
		a, b = b, a
	}
	return a.Site == thin.A.Site && b.Site == thin.B.Site && thin.costsLike(edge) &&
		(slices.Contains(a.peers, thin.B.slot) || slices.Contains(b.peers, thin.A.slot))
}

func (thin thinEdge) costsLike(edge Link) bool {
	slack := costSlack
	if thin.whole && !edge.thin.spare {
		slack += longestQueue
	}
	return edge.Cost <= thin.Cost*3/2+slack && thin.Cost <= edge.Cost*3/2+slack
}

// onlyPath is the cost of the thin path that an edge must be on, or 0. All such edges weigh the same, whichever of them
// have been found thin and whatever queues have added to their costs. A move from one to another would only send everything twice.
func (g *graph) onlyPath(from, to *Advert, edge Link) time.Duration {
	for _, thin := range g.thin() {
		if thin.whole && !edge.thin.spare && (edge.thin.inUse || !edge.HasThinPath()) && thin.shares(from, to, edge) {
			return thin.Cost
		}
	}
	return 0
}

// joinedWhole reports whether a path joins two sites, and not just two of their nodes: both ends of some link have other such links.
func (g *graph) joinedWhole(site, other string) bool {
	return slices.ContainsFunc(g.core, func(a *Advert) bool {
		return a != nil && a.Site == site && g.linksTo(a, other) > 1 && slices.ContainsFunc(a.peers, func(slot int32) bool {
			b := g.bySlot[slot]
			return b != nil && b.Site == other && g.linksTo(b, site) > 1
		})
	})
}

func (g *graph) linksTo(from *Advert, site string) (count int) {
	for _, slot := range from.peers {
		if to := g.bySlot[slot]; to != nil && to.Site == site {
			count++
		}
	}
	return count
}

// wideSide marks, by slot, the members that reach over half of the island with no thin edge. It is nil if all or none do.
func (g *graph) wideSide() []bool {
	if len(g.thin()) == 0 {
		return nil
	}
	seen := make([]bool, len(g.bySlot))
	follow := func(from, to *Advert) bool {
		if seen[to.slot] {
			return false
		}
		edge, _ := from.edge(slices.Index(from.peers, to.slot), to)
		return edge.thin.spare || g.thinWeight(from, to, edge) == 0 // such a link is about to move
	}
	for _, first := range g.members {
		if seen[first.slot] || first.Leaf {
			continue
		}
		side, size := make([]bool, len(g.bySlot)), 0
		reach := func(_, to *Advert) { seen[to.slot], side[to.slot], size = true, true, size+1 }
		reach(nil, first)
		if walk(g.bySlot, first, follow, reach); 2*size > len(g.members) && size < len(g.members) {
			return side
		}
	}
	return nil
}

// OnWideSide reports whether thin links divide the island, and a member is on a side that has most of it.
func (v *View) OnWideSide(m *Advert) bool {
	return v.Divided() && v.graph.wide()[m.slot]
}

// Divided reports whether thin links divide the island, and one side has most of it.
func (v *View) Divided() bool { return v.graph != nil && v.graph.wide() != nil }

// HasThinPath reports whether the link has a path that cannot carry the feed.
func (l Link) HasThinPath() bool { return l.thin.cost > 0 }
