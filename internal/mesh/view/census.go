package view

import "time"

// A Peer is a node that has been a member, in this boot or an earlier one.
type Peer struct {
	ID, Site string
	RAM      uint64
	// LostAt is when a node outside the view was last heard of; 0 if not in this boot.
	LostAt time.Duration
}

// Census lists this node and every peer ever met and not forgotten, best rank first.
func (m *Mesh) Census() []Peer {
	peers := make([]Peer, 0, len(m.met))
	for _, n := range m.ranked() {
		if !n.forgotten() {
			peers = append(peers, Peer{n.id, n.site.name, n.ram, n.strayedAt})
		}
	}
	return peers
}

// An Edge is a link that both its ends confirm. A outranks B.
type Edge struct {
	A, B *Advert
	Cost time.Duration
}

// Crossings lists the edges between sites, those of the best-ranked nodes first.
func (v *View) Crossings() (edges []Edge) {
	for _, a := range v.Members {
		for i, slot := range a.peers {
			if b := v.bySlot[slot]; b != nil && b.Site != a.Site && Outranks(a, b) {
				if edge, ok := a.edge(i, b); ok {
					edges = append(edges, Edge{a, b, edge.Cost})
				}
			}
		}
	}
	return edges
}

// String is the name in a status, where Owing is one way of catching up.
func (s Standing) String() string {
	return [...]string{"empty", "member", "joined", "joined", "lapsed", "ready"}[s]
}
