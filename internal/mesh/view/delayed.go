package view

import (
	"slices"

	"atoll/internal/mesh/link"
)

// A link also passes for thin when other traffic fills a deep queue on its path. Routes go round it if they can. But the host
// must not move to the wide side for that: each step of the election would wait in the same queue, and all sides with it.

// tooLongToCross is a round trip over which a change of host cannot keep the promised 5 s.
const tooLongToCross = 2 * link.LongestTrip

// OnlyDelayed reports whether this node has thin links, and a queue may explain each. A link's own doubt counts only for guessFor,
// since the thinnest paths always have a queue.
func (m *Mesh) OnlyDelayed() (delayed bool) {
	if m.links.ThinChanges() == 0 {
		return false
	}
	for _, nb := range m.neighbours {
		if info, _ := m.links.Peer(nb.node.id); info.Thin && nb.node.site != nil {
			if delayed = info.Delayed && !nb.thin.old || m.view.farApart(m.own.next.Site, nb.node.site.name); !delayed {
				return false
			}
		}
	}
	return delayed
}

// farApart reports whether some link between two sites is tooLongToCross. Only the one in use measures a queue that they share.
func (v *View) farApart(site, other string) bool {
	return slices.ContainsFunc(v.Core, func(a *Advert) bool {
		return slices.ContainsFunc(a.Links, func(l Link) bool {
			b := v.Member(l.Peer)
			return l.Cost > tooLongToCross && b != nil && (a.Site == site && b.Site == other || a.Site == other && b.Site == site)
		})
	})
}

// SurelyThin reports whether some link is thin for more than a queue.
func (v *View) SurelyThin() bool {
	return slices.ContainsFunc(v.graph.thin(), func(e thinEdge) bool { return v.at(e.A.slot).Bid&Delayed == 0 })
}
