package view

import (
	"cmp"
	"time"
)

const (
	// The top two of a site are its gateways. They and the third are its hubs,
	// to which all its nodes link. The third keeps the site whole, and joined to
	// the others, when both gateways die together.
	gateways = 2
	hubs     = 3

	planGap = 10 * time.Millisecond

	// A link to another site is dialled only once it has been wanted for this
	// long, since a node that has just started is briefly a cell of its own.
	farDelay = 150 * time.Millisecond

	// A wanted link is dialled again with a backoff that grows to nearRedial.
	// Gateways of sites that have never had a link are tried each remoteRedial,
	// or less often if that would pass one packet for each remoteGap.
	firstRedial  = 50 * time.Millisecond
	nearRedial   = time.Second
	remoteRedial = 3 * time.Second
	remoteGap    = 30 * time.Millisecond

	// How long a link goes unused before this end offers to close it.
	releaseAfter = 2 * time.Second
)

// The plan is which links this node wants. It follows from the view alone, so
// both ends of a link agree on it.
type plan struct {
	at, last time.Duration
	gateway  bool
	top      *node // of this node's cell

	wanted       []*node
	remote       int // how many of them are gateways of sites that have never had a link to this one
	dialAt       time.Duration
	remoteRedial time.Duration

	usedUntil map[string]time.Duration // see Use
}

// Use keeps a link that carries this node's commands from being closed as spare, until their answers have had time to come.
func (m *Mesh) Use(now time.Duration, peer string) {
	if m.plan.usedUntil == nil {
		m.plan.usedUntil = map[string]time.Duration{}
	}
	m.plan.usedUntil[peer] = now + releaseAfter
}

func (p *plan) schedule() { p.at = p.last + planGap }

// wants reports whether two members should have a link. Rank alone decides, so
// no link moves when a standing changes. Only if no hub has a working disk and room for the store are there more, so that a host finds a standby.
func wants(a, b *Advert, places []place) bool {
	p, q := places[a.slot], places[b.slot]
	best, worst := min(p.inCell, q.inCell), max(p.inCell, q.inCell)
	if a.Site == b.Site {
		return min(p.inSite, q.inSite) < hubs || p.cell == q.cell && (best < hubs || p.sound || q.sound)
	}
	return worst < gateways || best == 0 && worst < hubs
}

func (m *Mesh) replan(now time.Duration) {
	p, v := &m.plan, m.view
	places := v.graph.places()
	p.at, p.last, p.dialAt, m.greetAt = never, now, now, now
	p.gateway = places[m.self.slot].inCell < gateways
	m.learnNearSites()

	p.wanted, p.remote = p.wanted[:0], 0
	remoteAddresses := 0
	for _, n := range m.ranked() {
		n.hub = n.member && places[n.slot].inCell < hubs
		if n.member && places[n.slot].inCell == 0 && places[n.slot].cell == places[m.self.slot].cell {
			p.top = n
		}
		was := n.wanted
		n.wanted = n.member && n != m.self && (n.hub || n.site == m.self.site) && wants(v.Self, v.bySlot[n.slot], places)
		if !n.wanted {
			if was && n.neighbour != nil {
				n.neighbour.neededAt = now
			}
			continue
		}
		if !was {
			if n.dialAt, n.backoff = now, 0; n.site != m.self.site {
				n.dialAt += farDelay
			}
		}
		if !n.site.near {
			if !p.gateway || places[n.slot].inCell >= gateways {
				continue // the gateways find out whether the sites can link at all
			}
			p.remote, remoteAddresses = p.remote+1, remoteAddresses+len(n.addresses)
		}
		p.wanted = append(p.wanted, n)
	}
	p.remoteRedial = max(remoteRedial, time.Duration(remoteAddresses)*remoteGap)
	for _, nb := range m.neighbours {
		// A leaf's link to a hub. If the hub dies, the other hubs will say so.
		m.links.SetMinor(nb.node.id, nb.node.wanted && nb.node.site == m.self.site && nb.node.hub != m.self.hub)
		// A leaf gets the patience of one hub, not of each in turn. It gets none while it may be with a lost hub, as that one's standby.
		m.links.SetPatient(nb.node.id, m.self.hub && v.isLeaf(nb.node.slot) && v.hasAllLinks(nb.node.slot))
	}
	m.listAbsent(now)
}

// learnNearSites notes each site to which a member of this one has a link.
func (m *Mesh) learnNearSites() {
	m.markNear(m.self.site)
	var longest time.Duration
	for _, a := range m.view.Core {
		if m.nodes[a.slot].site != m.self.site {
			continue
		}
		for i, slot := range a.peers {
			if peer := m.nodes[slot]; peer.member && peer.site != m.self.site {
				m.markNear(peer.site)
				longest = max(longest, a.Links[i].Cost)
			}
		}
	}
	m.self.site.longest = cmp.Or(longest, m.self.site.longest)
}

func (m *Mesh) dialWanted(now time.Duration) {
	m.plan.dialAt = never
	for _, n := range m.plan.wanted {
		if n.neighbour != nil {
			continue
		}
		if n.site.near && n.backoff > nearRedial {
			n.dialAt = now // its site has just proved to be in reach
		}
		if now >= n.dialAt {
			m.dial(now, n)
			if n.backoff = min(max(2*n.backoff, firstRedial), nearRedial); !n.site.near {
				n.backoff = m.plan.remoteRedial
			}
			n.dialAt = now + m.jitter(n.backoff)
		}
		m.plan.dialAt = min(m.plan.dialAt, n.dialAt)
	}
}

func (m *Mesh) dial(now time.Duration, n *node) {
	n.dialledAt = now
	if n.neighbour == nil && len(n.addresses) > 0 {
		m.links.Dial(now, n.id, n.addresses)
	}
}

// release offers to close a link that has been of no use for a while.
func (m *Mesh) release(now time.Duration, nb *neighbour) {
	if nb.node.wanted || now < nb.neededAt+releaseAfter {
		return
	}
	nb.neededAt = now
	if nb.released = m.spare(now, nb); nb.released {
		m.send(nb, []byte{kindRelease})
	}
}

func (m *Mesh) hearRelease(now time.Duration, nb *neighbour) {
	if m.spare(now, nb) {
		nb.released = true
		m.links.Close(now, nb.node.id)
	}
}

// spare reports whether better edges do all that a link does: join its ends
// inside their cell, or join their two cells. Every node orders edges alike, and
// no edge is spare because of a worse one, so any number can close together and
// leave the view whole.
func (m *Mesh) spare(now time.Duration, nb *neighbour) bool {
	g := m.view.graph
	places := g.places()
	if !nb.node.member || now < m.plan.usedUntil[nb.node.id] {
		return false
	}
	self, peer := g.bySlot[m.self.slot], g.bySlot[nb.node.slot]
	if peer.Boot != nb.boot || wants(self, peer, places) {
		return false
	}
	if !nb.open() {
		return true
	}
	badness := func(a, b *Advert) int {
		p, q := int(places[a.slot].rank), int(places[b.slot].rank)
		return max(p, q)*len(g.members) + min(p, q)
	}
	better := func(a, b *Advert) bool { return wants(a, b, places) || badness(a, b) < badness(self, peer) }
	here, there := places[self.slot].cell, places[peer.slot].cell

	found := false
	seen := make([]bool, len(g.bySlot))
	seen[self.slot] = true
	walk(g.bySlot, self,
		func(from, to *Advert) bool {
			if seen[to.slot] || places[from.slot].cell != here {
				return false
			}
			cell := places[to.slot].cell
			return cell == here && here != there || cell == there && better(from, to)
		},
		func(_, to *Advert) {
			seen[to.slot] = true
			found = found || to == peer || here != there && places[to.slot].cell == there
		})
	return found
}
