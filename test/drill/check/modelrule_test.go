package check

import (
	"math/big"
	"slices"
	"time"
)

// gap is a break between two nodes of the model, as the first saw it.
type gap struct {
	open, restarted bool
	from, to, ran   time.Duration
}

func (g gap) real() bool { return g.ran > 2*time.Second }

func (m *model) together(a, b int) bool { return m.islands[a] >= 0 && m.islands[a] == m.islands[b] }

// follow applies the rule of freshness tick by tick, with full knowledge. It lets
// nodes take 500 ms to find each other.
func (m *model) follow() {
	for n, node := range m.nodes {
		for other := range m.nodes {
			g := &node.gaps[other]
			if other != n && !m.together(n, other) {
				if !g.open {
					*g = gap{open: true, from: m.now}
				}
				g.to = m.now + 500*time.Millisecond
			}
			if g.open = g.open && m.now < g.to; g.open && m.islands[n] >= 0 {
				g.ran += tick
			}
		}
		if m.islands[n] < 0 || m.now%(5*tick) != 0 || !slices.ContainsFunc(node.gaps, func(g gap) bool { return g.open && g.real() }) {
			continue
		}
		inReach := m.inReach(n)
		for i := range m.writes {
			w := &m.writes[i]
			if inReach.Bit(i) == 1 || node.has.Bit(i) == 1 {
				continue
			}
			node.waivedUntil[i] = m.now + 2*time.Second
			for _, g := range []gap{node.gaps[w.host], node.gaps[w.writer]} {
				if g.open && g.real() && (g.from < w.saved+2*time.Second || g.restarted) {
					node.merging.SetBit(node.merging, i, 1)
				}
			}
		}
	}
}

// inReach is what the nodes hold that no real split parts from a node.
func (m *model) inReach(n int) *big.Int {
	all := new(big.Int)
	for other, g := range m.nodes[n].gaps {
		if !g.open || !g.real() {
			all.Or(all, m.nodes[other].has)
		}
	}
	return all
}

// owes reports whether a node lacks a write that it has no excuse for.
func (m *model) owes(n int) bool {
	node, exists := m.nodes[n], new(big.Int)
	for _, other := range m.nodes {
		exists.Or(exists, other.has)
	}
	return slices.ContainsFunc(each(exists.AndNot(exists, node.has)), func(i int) bool {
		return m.writes[i].saved+2*time.Second < m.now && node.waivedUntil[i] <= m.now && node.merging.Bit(i) == 0
	})
}
