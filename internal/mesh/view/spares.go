package view

import (
	"slices"
	"time"
)

// A path between sites can die while another carries on, and only its ends know. They tell the island, for its status.

// deadAfter outlasts a swap, a restart and the redials after them.
const deadAfter = 10 * time.Second

// A crossing is a process in another site to which this node has had a link.
type crossing struct {
	node     *node
	boot     uint64
	workedAt time.Duration // or when the node last had no use for it
}

func (m *Mesh) noteDeadPaths(now time.Duration) {
	var sites []string
	for _, nb := range m.neighbours {
		if n := nb.node; nb.open() && n.member && n.site != m.self.site {
			m.crossings = append(slices.DeleteFunc(m.crossings, func(c crossing) bool { return c.node == n }), crossing{n, nb.boot, now})
			if info, _ := m.links.Peer(n.id); info.SpareSilence > deadAfter {
				sites = append(sites, n.site.name)
			}
		}
	}
	for i := range m.crossings {
		if c := &m.crossings[i]; !c.node.member || !c.node.wanted || m.view.bySlot[c.node.slot].Boot != c.boot {
			c.workedAt = now
		} else if now-c.workedAt > deadAfter && c.node.neighbour == nil {
			sites = append(sites, c.node.site.name)
		}
	}
	slices.Sort(sites)
	if sites = slices.Compact(sites); !slices.Equal(sites, m.own.next.DeadPaths) {
		m.own.next.DeadPaths = sites
		m.own.changed()
	}
}

// BadPaths lists the pairs of sites that have a dead path between them, and those that have a thin one.
func (v *View) BadPaths() (dead, thin []string) {
	pair := func(a, b string) string { return min(a, b) + " to " + max(a, b) }
	for _, a := range v.Members {
		for _, site := range a.DeadPaths {
			dead = append(dead, pair(a.Site, site))
		}
	}
	for _, e := range v.graph.thin() {
		thin = append(thin, pair(e.A.Site, e.B.Site))
	}
	slices.Sort(dead)
	slices.Sort(thin)
	return slices.Compact(dead), slices.Compact(thin)
}
