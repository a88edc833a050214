package view

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"atoll/internal/data/wire"
)

// strayLife is how long the advert of a node outside the view is kept. It may
// have come just ahead of the adverts that connect it.
const strayLife = 2 * time.Second

// news is what has changed among the adverts since the last round.
type news struct {
	any, urgent bool
	notice      bool    // a member's has changed
	routes      bool    // a member's links, rank or standing
	nodes       []*node // whose adverts are unsent
}

// accept takes in one advert from a neighbour, if it is later than the one held.
func (m *Mesh) accept(now time.Duration, from *neighbour, data []byte) error {
	id, seq, boot := readVersion(wire.NewReader(data))
	n := m.find(id)
	var held *Advert
	if n != nil {
		if held = m.adverts[n.slot]; held != nil && !held.replacedBy(seq, boot) {
			if boot != held.Boot {
				// The sender's may be from a later boot that has to number past this one.
				m.sendAdverts(from, kindAdverts, []*Advert{held})
			} else if !n.member && seq == held.Seq {
				n.from, n.strayedAt = from, now
			}
			if n != m.self || boot == held.Boot {
				return nil
			}
		}
	}
	m.work.Adverts++
	a, err := decodeAdvert(bytes.Clone(data), held) // a copy, or one advert would pin its whole message
	if err != nil {
		return err
	}
	if n == m.self {
		if a.Boot != m.own.next.Boot {
			m.meetNamesake(now, a)
		}
		return nil
	}
	if n = m.node(a.ID); n == nil {
		return errFull
	}
	if a.ID, a.slot = n.id, n.slot; a.peers == nil {
		a.peers = make([]int32, len(a.Links))
		for i := range a.Links {
			peer := m.node(a.Links[i].Peer)
			if peer == nil {
				return errFull
			}
			a.Links[i].Peer, a.peers[i] = peer.id, peer.slot
		}
	}
	m.store(now, n, a, from)
	return nil
}

func (m *Mesh) store(now time.Duration, n *node, a *Advert, from *neighbour) {
	old := m.adverts[n.slot]
	if m.adverts[n.slot], m.relays[n.slot] = a, a; a.Leaf && n != m.self {
		m.relays[n.slot] = nil
	}
	m.noteFolder(n, a.folder)
	n.from, n.strayedAt = from, now
	m.news.any = true
	if n.member {
		n.unseat = n.unseat || a.Boot != old.Boot
		m.news.urgent = m.news.urgent || a.urgentAfter(old)
		m.news.notice = m.news.notice || !bytes.Equal(a.Notice, old.Notice)
		if a.Boot == old.Boot && a.failures != old.failures {
			m.search.brokeAt = max(m.search.brokeAt, now-a.silence)
			m.doubtLost(now, old, a)
		}
		m.news.routes = m.news.routes || !a.sameRoutes(old)
	}
	m.replyTo(old, a)
	m.news.add(n)
}

// sharedSilence is how long this node must have had no ack either, before another site's loss of a neighbour counts.
const sharedSilence = 400 * time.Millisecond

// doubtLost checks this node's link to each hub, host or standby that a hub of the
// same site has just lost. Hubs find out first: their links are short and busy.
func (m *Mesh) doubtLost(now time.Duration, old, a *Advert) {
	witness := m.nodes[a.slot]
	if !witness.hub {
		return
	}
	for _, slot := range old.peers {
		n := m.nodes[slot]
		switch {
		case !n.member || slices.Contains(a.peers, slot):
		case n.site == witness.site && (n.hub || len(m.adverts[slot].Notice) > 0):
			m.links.Doubt(now, n.id)
		case witness.site == m.self.site:
			m.doubtSite(now, n)
		case n.site == m.self.site && len(m.adverts[slot].Notice) > 0:
			// A starved node blames no peer for its own stalls, and would wait for a lost host or standby for seconds.
			if info, linked := m.links.Peer(n.id); linked && now-info.ReachedAt > sharedSilence {
				m.links.Doubt(now, n.id)
			}
		}
	}
}

// doubtSite checks the links to another site, one of whose nodes this site has just
// lost. They most likely share its radio, and the view waits for the last of them.
func (m *Mesh) doubtSite(now time.Duration, lost *node) {
	for _, nb := range m.neighbours {
		if nb.node.site != lost.site || lost.site == m.self.site {
			continue
		}
		if info, _ := m.links.Peer(nb.node.id); !info.Rides {
			m.links.Doubt(now, nb.node.id)
		}
	}
}

func (w *news) add(n *node) {
	if !n.unsent {
		n.unsent = true
		w.nodes = append(w.nodes, n)
	}
}

// component finds the nodes that this one reaches: first the core, and then the leaves that hang from it.
// A leaf stays where it hung in the old view unless either end has new links, so most cost no look at their adverts.
func (m *Mesh) component(old *View) *View {
	v := &View{Self: m.adverts[m.self.slot], slots: m.slots, core: m.reachCore(), stems: make([]int32, len(m.adverts))}
	v.bySlot = slices.Clone(v.core)
	for slot, a := range m.adverts {
		if a == m.relays[slot] {
			continue
		}
		if old.at(int32(slot)) == a {
			if stem := old.stems[slot]; v.core[stem] != nil && v.core[stem].sharesLinks(old.core[stem]) {
				v.bySlot[slot], v.stems[slot] = a, stem
				continue
			}
		}
		m.work.Walked++
		for i, stem := range a.peers {
			if _, ok := a.edge(i, v.core[stem]); ok {
				v.bySlot[slot], v.stems[slot] = a, stem
				break
			}
		}
	}
	return v
}

// recompute finds this node's component, and publishes a view if it differs.
func (m *Mesh) recompute(now time.Duration) {
	old := cmp.Or(m.view, &View{})
	v := m.component(old)
	routes, moved := m.news.routes, false
	for slot, a := range v.bySlot {
		member := a != nil
		if member == (old.at(int32(slot)) != nil) {
			continue
		}
		n := m.nodes[slot]
		n.member, n.strayedAt, routes, moved = member, now, true, true
		if member {
			m.flood.joinedAt = now
			m.news.add(n) // the neighbours may have dropped even an unchanged advert
		} else if n.neighbour != nil {
			m.own.hurry() // the link may be open and not yet advertised
		}
	}
	changed := routes
	for _, n := range m.news.nodes {
		if a := v.bySlot[n.slot]; a != nil {
			changed = true
			if m.remember(n, a.Site, a.RAM, a.Addresses) && n.neighbour != nil {
				m.describe(n)
			}
		}
	}
	if !changed {
		return
	}
	if m.work.Views++; moved {
		m.work.Changes++
	}
	if v.list(m.rankedSlots()); routes {
		v.graph = newGraph(v)
		v.graph.work = &m.work
		m.plan.schedule()
	} else {
		v.graph = m.view.graph
	}
	m.noteAbsences(now, v)
	m.noteTrip(v)
	m.noteSearch(now, v)
	if m.view = v; routes {
		m.flood.repairAt = min(m.flood.repairAt, now+m.repairDelay())
	}
}

// dropStrays forgets the adverts of departed nodes, so that an island that
// returns cannot be seen through old notices and standings.
func (m *Mesh) dropStrays(now time.Duration) {
	if len(m.view.Members) == len(m.nodes) {
		return
	}
	for slot, a := range m.adverts {
		if n := m.nodes[slot]; a != nil && m.view.at(int32(slot)) == nil && !n.unsent && now-n.strayedAt > strayLife {
			m.adverts[slot], m.relays[slot], n.from = nil, nil, nil
		}
	}
}

// looseEnds returns the neighbours that lead to a member which names a link to a
// node outside the view. A live link joins two members, so if that lasts, an
// advert is missing here, and the next hop is nearer to it.
func (m *Mesh) looseEnds() []*neighbour {
	v := m.view
	via := make([]*node, len(v.bySlot))
	via[m.self.slot] = m.self
	walk(v.core, v.Self,
		func(_, to *Advert) bool { return via[to.slot] == nil },
		func(from, to *Advert) {
			if via[to.slot] = via[from.slot]; from == v.Self {
				via[to.slot] = m.nodes[to.slot]
			}
		})
	var leads []*neighbour
	for _, a := range v.Core {
		for _, slot := range a.peers {
			if v.bySlot[slot] != nil {
				continue
			}
			hop := via[a.slot]
			if a == v.Self {
				hop = m.nodes[slot]
			}
			if nb := hop.neighbour; nb != nil && !slices.Contains(leads, nb) {
				leads = append(leads, nb)
			}
		}
	}
	return leads
}
