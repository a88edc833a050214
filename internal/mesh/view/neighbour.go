package view

import (
	"slices"
	"strings"
	"time"

	"atoll/internal/data/wire"
)

const (
	// When a split heals, many probes get through at once. Links that the plan
	// would not keep wait for about this long, and a few round trips, in case
	// the gateways join the islands first: each greeting costs a whole island's adverts.
	greetPatience = 250 * time.Millisecond
	// For the same reason, only so many strangers are greeted at a time. One that
	// is slow to answer stops counting after greetWindow.
	maxGreetings = 2
	greetWindow  = 60 * time.Millisecond
	// The adverts of manyAbsent nodes take a thin path a tenth of a second or more. So a link waits for up to bringLimit while another brings them.
	manyAbsent = 32
	bringLimit = time.Second
)

// A neighbour is a live link. It opens, and is advertised, once each end has
// said hello.
type neighbour struct {
	node          *node
	session, boot uint64
	cost          cost

	upAt         time.Duration
	patientUntil time.Duration
	greeted      bool // this end has said hello
	greetedAt    time.Duration
	answered     bool      // the other end has answered its latest hello
	heard        bool      // the other end has said hello
	host         *string   // of its side, if it has said; empty for none
	theirs       []version // that hello, until it is answered
	boots        []byte    // for its next hello; see twins.go

	exchange     exchange
	age, toldAge Age // its folder's, and this one's; see rollbacks.go

	owedOffer bool
	behind    bool // it is a leaf, and lacks the held news
	seconded  bool // another link takes this node's news to its cell

	thin       thinPath
	thinAgesAt time.Duration

	routedBy *Tree // in which it was last looked for
	inTree   bool

	failing bool // see Link
	quiet   bool // the link is likely to drop
	sought  bool // and so are all others to its site
	found   bool // it came up during such a search

	neededAt time.Duration // when this end last had a use for the link
	unlisted bool          // in this node's advert; see passesForAnotherPath
	released bool          // its end is expected, so is no failure
}

func (nb *neighbour) open() bool { return nb.greeted && nb.heard }

// Neighbours returns the sorted IDs of the peers with a live link.
func (m *Mesh) Neighbours() []string {
	ids := make([]string, len(m.neighbours))
	for i, nb := range m.neighbours {
		ids[i] = nb.node.id
	}
	return ids
}

// LinkUp takes on a new link.
func (m *Mesh) LinkUp(now time.Duration, peer string) {
	m.LinkDown(now, peer)
	info, ok := m.links.Peer(peer)
	if !ok || !validID(peer) {
		return
	}
	n := m.node(peer)
	if n == nil || n == m.self {
		return
	}
	rtt := quantise(roundTrip(info))
	n.neighbour = &neighbour{
		node: n, session: info.Session, boot: info.Boot, cost: cost{value: rtt},
		upAt: now, patientUntil: now + m.patience(rtt), neededAt: now, found: m.seeks(n.site),
	}
	if now-n.waitedAt < lostLength {
		n.neighbour.patientUntil = now
	}
	i, _ := slices.BinarySearchFunc(m.neighbours, peer, func(nb *neighbour, id string) int {
		return strings.Compare(nb.node.id, id)
	})
	m.neighbours = slices.Concat(m.neighbours[:i], []*neighbour{n.neighbour}, m.neighbours[i:])
	m.describe(n)
	if !n.member && n.site != m.self.site {
		m.probes.hush(now)
	}
	m.greetAt = longAgo
}

// describe tells the transport what the directory knows about a neighbour.
func (m *Mesh) describe(n *node) {
	if n.site != nil {
		m.links.SetFar(n.id, n.site.name != m.own.next.Site)
		m.links.SetAddresses(n.id, n.addresses)
	}
}

// LinkDown reports the loss of a link, and looks for what it may have cut off.
func (m *Mesh) LinkDown(now time.Duration, peer string) {
	n := m.find([]byte(peer))
	if n == nil || n.neighbour == nil {
		return
	}
	nb := n.neighbour
	n.neighbour = nil
	m.neighbours = slices.DeleteFunc(slices.Clone(m.neighbours), func(other *neighbour) bool { return other == nb })
	m.noteDrop(now, nb)
	if n.wanted {
		if now-nb.greetedAt > nearRedial {
			n.dialAt, n.backoff = now, 0 // a link that keeps failing keeps its backoff
		}
		m.plan.dialAt = now
	}
	switch {
	case !nb.open():
	case nb.released && !n.wanted:
		m.own.changed()
	default:
		m.own.next.failures++
		m.own.changedUrgently()
		h := m.historyOf(n, nb.boot)
		n.failedAt, m.search.workedAt = now, max(m.search.workedAt, min(h.lastAt+h.unsure, now))
		m.probes.raiseAlarm(now)
		if n.hub && n.site == m.self.site {
			m.lostHub(now)
		}
		m.searchAfter(now, nb)
		m.doubtSite(now, n)
	}
}

// greet says hello on the links that are worth opening.
func (m *Mesh) greet(now time.Duration) {
	m.greetAt = never
	busy := 0
	for _, nb := range m.neighbours {
		if nb.greeted && !nb.answered && now < nb.greetedAt+greetWindow {
			busy++
		}
	}
	for _, nb := range m.neighbours {
		if nb.greeted {
			continue
		}
		n := nb.node
		stranger := m.stranger(nb)
		switch {
		case now < m.heldUntil(now, nb):
			n.heldAt = now
			m.greetAt = min(m.greetAt, now+searchGap)
			continue
		case !stranger && !nb.heard && !n.wanted && !nb.found:
			continue // a new plan brings it here again
		case stranger && !nb.heard && now < nb.patientUntil && !nb.found && !m.likelyWanted(now, n) && !m.onlyWayBack(now, n, nb.cost.value):
			m.greetAt = min(m.greetAt, nb.patientUntil, now+searchGap)
			continue
		case stranger && !nb.heard && now < m.turnOf(now, nb):
			m.greetAt = min(m.greetAt, m.turnOf(now, nb))
			continue
		case stranger && (busy >= maxGreetings || m.anotherBrings(now, nb)):
			m.greetAt = min(m.greetAt, now+greetWindow/2)
			continue
		case stranger:
			busy++
		}
		nb.greeted = true
		m.sendDigest(nb)
		if stranger || n.site != m.self.site { // the other end may have lost this one from its view by the time that it hears
			m.send(nb, wire.AppendBytes([]byte{kindHost}, m.flaps.Host))
		}
		m.sendBoots(nb)
		m.sayHello(now, nb)
		if nb.heard {
			m.opened(nb)
		}
	}
}

// anotherBrings reports whether this site has already greeted a stranger of the same site, whose answer is large.
func (m *Mesh) anotherBrings(now time.Duration, nb *neighbour) bool {
	site := nb.node.site
	if m.view.Absent < manyAbsent || now >= nb.upAt+bringLimit || site == nil || site == m.self.site || site.members > 0 {
		return false
	}
	for a := range m.view.Mates() {
		if a != m.view.Self && slices.ContainsFunc(a.peers, func(slot int32) bool { return m.nodes[slot].site == site }) {
			return true
		}
	}
	return slices.ContainsFunc(m.neighbours, func(other *neighbour) bool {
		return other.node.site == site && !other.quiet && other.greeted && (other.heard || !nb.heard)
	})
}

// turnOf is when a link that is back from a break may open. On a long path the one that was in the tree goes first.
// Or the route would take each as it opens, and every change sends all held writes and missed batches again.
func (m *Mesh) turnOf(now time.Duration, nb *neighbour) time.Duration {
	h := m.historyOf(nb.node, nb.boot)
	if nb.cost.value > greetPatience && lately(now, h.leftAt) && h.inTreeAt < h.leftAt-realSilence && m.self.hub && nb.node.inSite < hubs {
		return nb.upAt + greetPatience
	}
	return nb.upAt
}

// likelyWanted guesses whether the plan will want a link to a stranger.
func (m *Mesh) likelyWanted(now time.Duration, n *node) bool {
	return n.site == nil || m.plan.gateway && (n.site == m.self.site || n.inSite < hubs || n.justLost(now))
}

func (m *Mesh) sayHello(now time.Duration, to *neighbour) {
	msg := []byte{kindHello}
	for _, a := range m.view.Members {
		msg = appendVersion(msg, a.ID, m.adverts[a.slot].Seq)
	}
	to.greetedAt, to.answered = now, false
	m.send(to, msg)
}

func (m *Mesh) hearHello(nb *neighbour, versions []version) {
	wasOpen := nb.open()
	nb.heard, nb.theirs = true, versions
	for _, v := range versions {
		if v.node == m.self && v.seq > m.own.next.Seq {
			m.own.numberPast(v.seq)
		}
	}
	switch {
	case wasOpen:
		m.answer(nb)
	case nb.greeted:
		m.opened(nb)
	default:
		m.greetAt = longAgo
	}
}

func (m *Mesh) opened(nb *neighbour) {
	if info, ok := m.links.Peer(nb.node.id); ok { // the first measure may have spanned a pause
		nb.cost.value = min(nb.cost.value, quantise(roundTrip(info)))
	}
	if m.own.changed(); m.stranger(nb) {
		m.own.hurry()
	}
	m.sendEntries(nb) // first, so that no view has this link and lacks them
	m.answer(nb)
}

// stranger reports whether the process at the other end is outside the view.
func (m *Mesh) stranger(nb *neighbour) bool {
	return !nb.node.member || m.adverts[nb.node.slot].Boot != nb.boot
}

// answer sends the members' adverts that the neighbour's hello lacks.
func (m *Mesh) answer(nb *neighbour) {
	theirs := make([]uint64, len(m.nodes))
	for _, v := range nb.theirs {
		theirs[v.node.slot] = v.seq
	}
	nb.theirs = nil
	var adverts []*Advert
	for _, member := range m.view.Members {
		if a := m.adverts[member.slot]; a.Seq > theirs[a.slot] {
			adverts = append(adverts, a)
		}
	}
	m.sendAdverts(nb, kindAnswer, adverts)
}
