package view

import (
	"slices"
	"time"

	"atoll/internal/mesh/link"
)

const (
	// How long the versions of forwarded adverts gather before they are offered
	// to the neighbours that were left out.
	offerDelay = 50 * time.Millisecond
	// How long one neighbour has to answer a request, beyond four round trips.
	requestPatience = 200 * time.Millisecond
	// How long a loose end may last before this node asks for what it lacks.
	repairGap = 500 * time.Millisecond
	// A neighbour with more than this queued gets offers in place of adverts,
	// and so only the latest of each.
	backlogBytes = 128 << 10
)

// flood is the state of the slow paths that back up forwarding.
type flood struct {
	offers  []*node
	offerAt time.Duration
	// joinedAt is when nodes last entered the view. All news then goes through the site's top node. Urgent news
	// that took a shorter way would bring only some of them, and a top node that took theirs for urgent would not pass it on.
	joinedAt time.Duration

	asked     []*node
	overdueAt time.Duration

	repairAt time.Duration
}

// A request is for a version that one neighbour has offered.
type request struct {
	seq uint64 // zero for none
	due time.Duration
	// others have offered it too. They are asked in turn, since a request that is late has most likely met a queue.
	others []*neighbour
}

func (f *flood) dueAt() time.Duration { return min(f.offerAt, f.overdueAt, f.repairAt) }

// forward pushes the round's news on. Only members' adverts travel, so another
// island is passed on in one piece, when the last advert that joins it arrives.
func (m *Mesh) forward(now time.Duration, old *View) {
	var batches []batch
	var told []*node
	for _, n := range m.news.nodes {
		from, unseat := n.from, n.unseat
		n.unsent, n.unseat = false, false
		if !n.member && !unseat {
			continue
		}
		if n.from = nil; unseat {
			from = nil // it must reach whichever process it has unseated
		} else if m.view.Self.Leaf && n != m.self {
			continue
		}
		i := slices.IndexFunc(batches, func(b batch) bool { return b.from == from })
		if i < 0 {
			i, batches = len(batches), append(batches, batch{from: from})
		}
		batches[i].adverts, told = append(batches[i].adverts, m.adverts[n.slot]), append(told, n)
	}
	urgent := m.news.urgent && now-m.flood.joinedAt > offerDelay
	m.news = news{nodes: m.news.nodes[:0]}
	m.chooseCrossings()
	if len(told) == 0 {
		return
	}
	prompt := m.holdBack(now, old, told)
	for _, b := range inOnePiece(batches, old) {
		m.push(now, prompt, b.from, b.adverts, func(to *neighbour) bool { return m.covered(b.from, to, urgent) })
	}
}

// A batch is the news that came from one neighbour.
type batch struct {
	from    *neighbour
	adverts []*Advert
}

// inOnePiece puts all new members in the first batch, though some came from other neighbours. A later batch may be a lost packet behind.
func inOnePiece(batches []batch, old *View) []batch {
	joined := func(b batch) []*Advert {
		return slices.DeleteFunc(slices.Clone(b.adverts), func(a *Advert) bool { return old.at(a.slot) != nil })
	}
	if len(batches) == 1 {
		return batches
	}
	most := 0
	for i, b := range batches {
		if n := len(joined(b)); n > most {
			most, batches[0], batches[i] = n, b, batches[0]
		}
	}
	for i := 1; i < len(batches) && most > 0; i++ {
		batches[0].adverts = append(batches[0].adverts, joined(batches[i])...)
	}
	return batches
}

// covered reports whether another node is to push the news that came from one
// neighbour to another. The sender sees to its own neighbours, but for those of another site:
// links between two sites share a radio, so each hub uses only one. News that is not
// urgent also takes just one way into each node of a site: from its top node.
func (m *Mesh) covered(from, to *neighbour, urgent bool) bool {
	if to.seconded {
		return true
	}
	if from == nil {
		return false
	}
	if top := m.plan.top; !urgent && top != nil && to.node.site == m.self.site {
		if top == m.self && from.node.site == m.self.site {
			return false
		}
		if m.topReaches(to) {
			return true
		}
	}
	return m.lists(from.node, to) && (from.node.site == m.self.site || to.node.site != m.self.site)
}

// topReaches reports whether another node is the top of this cell, and has links to this one and to a neighbour.
func (m *Mesh) topReaches(to *neighbour) bool {
	top := m.plan.top
	return top != nil && top.neighbour != nil && top.neighbour.open() && m.lists(top, to)
}

// lists reports whether a node's advert has a link to a neighbour.
func (m *Mesh) lists(n *node, to *neighbour) bool {
	a := m.adverts[n.slot]
	return a != nil && slices.Contains(a.peers, to.node.slot)
}

// chooseCrossings picks one neighbour in each other cell to push news to. Each hub
// takes the one of its own rank there, so that no node's death stops all of them.
func (m *Mesh) chooseCrossings() {
	if !slices.ContainsFunc(m.neighbours, func(nb *neighbour) bool { return nb.seconded || nb.node.site != m.self.site }) {
		return
	}
	g := m.view.graph
	places := g.places()
	own := places[m.self.slot]
	distance := func(nb *neighbour) int32 { return (places[nb.node.slot].inCell - own.inCell + maxNodes) % maxNodes }
	chosen := map[int32]*neighbour{}
	for _, nb := range m.neighbours {
		n := nb.node
		if nb.seconded = n.member && n.site != m.self.site && nb.open() && !nb.quiet && g.confirms(m.self.slot, n.slot); !nb.seconded {
			continue
		}
		if cell := places[n.slot].cell; chosen[cell] == nil || distance(nb) < distance(chosen[cell]) {
			chosen[cell] = nb
		}
	}
	for _, nb := range chosen {
		nb.seconded = false
	}
}

// push leaves out the neighbours that others cover. That rests on adverts which
// may be out of date, so those get an offer a little later.
func (m *Mesh) push(now time.Duration, to []*neighbour, from *neighbour, adverts []*Advert, covered func(*neighbour) bool) {
	var msgs [][]byte
	skipped := false
	for _, nb := range to {
		switch {
		case nb == from || !nb.open():
		case covered(nb) || m.links.Queued(nb.node.id, link.Control) > backlogBytes:
			nb.owedOffer, skipped = true, true
		default:
			if msgs == nil {
				msgs = packAdverts(kindAdverts, adverts)
			}
			for _, msg := range msgs {
				m.send(nb, msg)
			}
		}
	}
	if skipped {
		m.planOffer(now, adverts)
	}
}

// planOffer adds adverts to the next offer, for the neighbours that are owed one.
func (m *Mesh) planOffer(now time.Duration, adverts []*Advert) {
	m.flood.offerAt = min(m.flood.offerAt, now+max(offerDelay, 4*m.urgentGap()))
	for _, a := range adverts {
		if n := m.nodes[a.slot]; !n.offered {
			n.offered, m.flood.offers = true, append(m.flood.offers, n)
		}
	}
}

// mend runs whichever slow paths are due.
func (m *Mesh) mend(now time.Duration) {
	if now >= m.flood.offerAt {
		m.offer()
	}
	if now >= m.flood.overdueAt {
		m.askAgain(now)
	}
	if now >= m.flood.repairAt {
		m.repair(now)
	}
}

func (m *Mesh) offer() {
	msg := []byte{kindOffer}
	for _, n := range m.flood.offers {
		if n.offered = false; n.member {
			msg = appendVersion(msg, n.id, m.adverts[n.slot].Seq)
		}
	}
	m.flood.offers, m.flood.offerAt = m.flood.offers[:0], never
	for _, nb := range m.neighbours {
		if nb.owedOffer && len(msg) > 1 {
			m.send(nb, msg)
		}
		nb.owedOffer = false
	}
}

// lacks reports whether a neighbour's member has an advert that may be news. A
// stray with a higher number may be from an earlier boot, so it hides nothing.
func (m *Mesh) lacks(v version) bool {
	held := m.adverts[v.node.slot]
	return held == nil || held.Seq < v.seq || !v.node.member && held.Seq != v.seq
}

// hearOffer asks for each version from the first neighbour that offers it.
func (m *Mesh) hearOffer(now time.Duration, from *neighbour, versions []version) {
	msg := []byte{kindRequest}
	due := from.answerDue(now)
	for _, v := range versions {
		switch n := v.node; {
		case !m.lacks(v):
		case n.asked.seq < v.seq:
			if n.asked.seq == 0 {
				m.flood.asked = append(m.flood.asked, n)
			}
			n.asked.seq, n.asked.due = v.seq, due
			msg = appendVersion(msg, n.id, v.seq)
		case !slices.Contains(n.asked.others, from):
			n.asked.others = append(n.asked.others, from)
		}
	}
	if len(msg) > 1 {
		m.flood.overdueAt = min(m.flood.overdueAt, due)
		m.send(from, msg)
	}
}

// askAgain takes each unanswered request to the next neighbour that has offered an advert of its node. Any that is news will do.
func (m *Mesh) askAgain(now time.Duration) {
	requests := map[*neighbour][]byte{}
	m.flood.overdueAt = never
	m.flood.asked = slices.DeleteFunc(m.flood.asked, func(n *node) bool {
		r := &n.asked
		r.others = slices.DeleteFunc(r.others, func(nb *neighbour) bool { return nb.node.neighbour != nb })
		if !m.lacks(version{n, r.seq}) || now >= r.due && len(r.others) == 0 {
			*r = request{}
			return true
		}
		if now >= r.due {
			next, least := r.others[0], uint64(0)
			if held := m.adverts[n.slot]; held != nil && n.member {
				least = held.Seq + 1
			}
			r.others, r.due = r.others[1:], next.answerDue(now)
			requests[next] = appendVersion(requests[next], n.id, least)
		}
		m.flood.overdueAt = min(m.flood.overdueAt, r.due)
		return false
	})
	for _, nb := range m.neighbours {
		if versions := requests[nb]; versions != nil {
			m.send(nb, append([]byte{kindRequest}, versions...))
		}
	}
}

func (nb *neighbour) answerDue(now time.Duration) time.Duration {
	return now + requestPatience + 4*nb.cost.value
}

func (m *Mesh) hearRequest(from *neighbour, versions []version) {
	var adverts []*Advert
	for _, v := range versions {
		if a := m.adverts[v.node.slot]; a != nil && a.Seq >= v.seq {
			adverts = append(adverts, a)
		}
	}
	if len(adverts) > 0 {
		m.sendAdverts(from, kindAdverts, adverts)
	}
}

// repair says hello again towards a loose end. It recovers an advert that was
// dropped here as a stray while the neighbours never saw its node leave.
func (m *Mesh) repair(now time.Duration) {
	m.flood.repairAt = never
	leads := m.looseEnds()
	if len(leads) == 0 {
		return
	}
	nb := leads[m.rand.IntN(len(leads))]
	m.flood.repairAt = now + m.repairDelay() + 2*nb.cost.value
	if nb.open() && nb.answered {
		m.sayHello(now, nb)
	}
}
