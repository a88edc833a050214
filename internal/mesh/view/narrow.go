package view

import "slices"

// Thin reports whether the link between two members is taken to be on a path that cannot carry the feed.
func (v *View) Thin(a, b string) bool {
	from, to := v.Member(a), v.Member(b)
	i := slices.Index(from.peers, to.slot)
	if from.Site == to.Site || i < 0 {
		return false
	}
	edge, ok := from.edge(i, to)
	return ok && v.graph.thinWeight(from, to, edge) > 0
}

// Below counts the members whose way to the root starts at id or passes through it.
func (t *Tree) Below(id string) (count int) {
	for _, m := range t.graph.members {
		hop := m.ID
		for hop != "" && hop != id {
			hop = t.Parent(hop)
		}
		if hop == id {
			count++
		}
	}
	return count
}
