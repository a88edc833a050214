package topology

import (
	"slices"
	"time"
)

// Unreachable is the round trip between nodes that are not in one island.
const Unreachable = time.Duration(-1)

// paths treats the running nodes of one site on one side of a split as a
// group. They all have the same paths, and there are few groups.
type paths struct {
	groupOf []int             // per node; -1 unless it runs
	between [][]time.Duration // best round trip between groups; on the diagonal, the LAN's
	islands []int
}

// A node that ends a link is a group by itself. In any other, node is -1.
type group struct{ site, side, node int }

// Islands gives each node's island, or -1 if it is down or paused. Two nodes
// share an island if a chain of running nodes joins them, in which each pair
// of neighbours hears each other. Islands are numbered from 0 in the order of
// their first nodes, so equal states give equal slices.
func (t *Topology) Islands() []int { return slices.Clone(t.paths.islands) }

// RoundTrip is the sum of the rtt settings on the best path between two nodes,
// without jitter: 0 from a node to itself, and Unreachable across islands.
func (t *Topology) RoundTrip(a, b int) time.Duration {
	from, to := t.paths.groupOf[a], t.paths.groupOf[b]
	switch {
	case from < 0 || to < 0:
		return Unreachable
	case a == b:
		return 0
	}
	return t.paths.between[from][to]
}

func (t *Topology) findPaths() *paths {
	p := &paths{groupOf: make([]int, len(t.nodes)), islands: make([]int, len(t.nodes))}
	var groups []group
	for i, n := range t.nodes {
		p.groupOf[i] = -1
		if t.states[i] != Running {
			continue
		}
		g := group{n.Site, t.sides[i], -1}
		if slices.ContainsFunc(t.links, func(l Link) bool { return slices.Contains(l.Ends[:], i) }) {
			g.node = i
		}
		if !slices.Contains(groups, g) {
			groups = append(groups, g)
		}
		p.groupOf[i] = slices.Index(groups, g)
	}
	for _, from := range groups {
		row := make([]time.Duration, len(groups))
		for j, to := range groups {
			row[j] = t.hop(from, to)
		}
		p.between = append(p.between, row)
	}
	p.relay()
	p.numberIslands()
	return p
}

// hop is the best round trip between two groups without a relay. Two links
// that each pass one way do not make a hop: an answer takes the path that the
// question took.
func (t *Topology) hop(from, to group) time.Duration {
	if from.side != to.side {
		return Unreachable
	}
	if lan := t.scenario.Sites[from.site].LAN; from.site == to.site && lan.Loss < 1 {
		return lan.RTT
	}
	best := Unreachable
	for _, l := range t.links {
		if l.Carries(from.site, to.site) && l.Carries(to.site, from.site) && l.Loss < 1 && l.Has(from.node) && l.Has(to.node) {
			best = shorter(best, l.RTT)
		}
	}
	return best
}

func shorter(best, other time.Duration) time.Duration {
	if best == Unreachable {
		return other
	}
	return min(best, other)
}

// relay adds the paths through other groups (Floyd–Warshall).
func (p *paths) relay() {
	for via, onward := range p.between {
		for _, row := range p.between {
			for to := range row {
				if row[via] != Unreachable && onward[to] != Unreachable {
					row[to] = shorter(row[to], row[via]+onward[to])
				}
			}
		}
	}
}

func (p *paths) numberIslands() {
	var firsts []int // the group of each island's first node
	for i, g := range p.groupOf {
		if g < 0 {
			p.islands[i] = -1
			continue
		}
		island := slices.IndexFunc(firsts, func(first int) bool { return p.between[first][g] != Unreachable })
		if island < 0 {
			island, firsts = len(firsts), append(firsts, g)
		}
		p.islands[i] = island
	}
}
