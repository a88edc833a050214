package view

import (
	"slices"

	"atoll/internal/mesh/link"
)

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

// PathUse says whether this node or a peer lags, and the tree crosses between their sites by the path that their own link must be on.
func (v *View) PathUse(t *Tree, peer string) link.Use {
	other := v.Member(peer)
	if other == nil || other.Site == v.Self.Site {
		return link.Unneeded
	}
	for _, ends := range [][2]*Advert{{v.Self, other}, {other, v.Self}} {
		entry, above := ends[0], ends[0]
		for above != nil && above.Site == entry.Site {
			entry, above = above, t.branch(above.ID).parent
		}
		if above == nil || above.Site != ends[1].Site || !entry.Lagging() {
			continue
		}
		edge, _ := entry.edge(slices.Index(entry.peers, above.slot), above)
		if ends == [2]*Advert{entry, above} {
			return link.Needed
		}
		if !edge.thin.spare && v.graph.joinedWhole(entry.Site, above.Site) {
			return link.Shared
		}
		break
	}
	return link.Unneeded
}
