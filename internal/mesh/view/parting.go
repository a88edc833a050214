package view

import (
	"slices"
	"time"

	"atoll/internal/data/timers"
)

// A path can be too broken to serve a side, and yet never be down for long enough to make a real split.
// That side must then go without service for as long as this lasts, or have a host of its own. So it parts
// from the path as a last resort, and makes the split real. All of these must hold:
//
//   - It has been unserved for so long that only an election can still keep the promised 5 s.
//   - Its link in the tree has been out of contact for as long as a real split since, in all.
//   - That link has failed before, and is down now.
//
// Each node closes only links that are down now, so one path that works keeps the island whole.

const (
	// starvedAfter leaves time to part from a path, and elect a host, within the promised 5 s.
	starvedAfter = 2800 * time.Millisecond
	// A short path leaves that much longer, less its round trip, to come back before there is a second host.
	lastChance  = 500 * time.Millisecond
	realSilence = timers.MaxAge
	// A side that is unserved for long has another trouble, such as a thin link, unless breaks fill one part in breakShare.
	breakShare = 3
	// A node's last service can show this much later than the break that ended it.
	serviceLag = time.Second
	lateBeat   = 200 * time.Millisecond
	listenGap  = 50 * time.Millisecond
)

// parting is this node's part in leaving a path.
type parting struct {
	triedAt  time.Duration // when the view last began to show a parting
	partedAt time.Duration
	listenAt time.Duration
}

// contact is when packets have passed both ways between this node and another, over any of their links.
type contact struct {
	lastAt   time.Duration
	silences []silence     // of the last flapMemory
	closed   bool          // their last link ended while it worked
	unsure   time.Duration // how much longer than usual it may have worked unheard
	inTreeAt time.Duration // when their link was last in the tree
}

// A silence is from 0 if there was no link to fail.
type silence struct{ from, to time.Duration }

// silentFor adds up the silences since a time, with the one that is going on.
func (c *contact) silentFor(now, since time.Duration) time.Duration {
	sum := max(0, now-max(c.lastAt, since))
	for _, s := range c.silences {
		sum += max(0, s.to-max(s.from, since))
	}
	return sum
}

// contactAt is when a link last brought a packet, and last showed that it works both ways. A longer gap than patience is a silence.
func (m *Mesh) contactAt(now time.Duration, nb *neighbour) (heardAt, at, patience time.Duration) {
	info, _ := m.links.Peer(nb.node.id)
	patience = info.Beat + lateBeat
	if info.HeardAt <= nb.upAt { // a new link hears nothing for its first round trip
		return nb.upAt, nb.upAt, max(patience, info.RTT+lateBeat)
	}
	if h := m.historyOf(nb.node, nb.boot); h.inTreeAt > now-oneFailure && !info.Sparing { // proofs come more often than a long link beats
		patience = min(patience, 2*lateBeat)
	}
	return info.HeardAt, min(info.HeardAt, max(info.ReachedAt, nb.upAt)+info.RTT+info.Beat), patience
}

// silent reports whether a link is down now. On a long path that shows well before it is quiet.
// After a stall of this node every link seems so, until it has had time to answer.
func (m *Mesh) silent(now time.Duration, nb *neighbour) bool {
	heardAt, at, patience := m.contactAt(now, nb)
	return now-m.flaps.StalledUntil > patience && (now-heardAt > patience || now-at > realSilence)
}

// listen brings the contact with a neighbour up to date.
func (m *Mesh) listen(now time.Duration, nb *neighbour) *history {
	c := m.historyOf(nb.node, nb.boot)
	_, at, patience := m.contactAt(now, nb)
	gap := silence{c.lastAt, at}
	if c.closed || c.lastAt == 0 {
		gap, patience = silence{0, nb.upAt}, patience+oneFailure+nb.cost.value
	}
	if at-c.lastAt > patience {
		c.silences = append(slices.DeleteFunc(c.silences, func(s silence) bool { return !lately(now, s.to) }), gap)
	}
	c.unsure = 0
	if info, _ := m.links.Peer(nb.node.id); info.Sparing {
		c.unsure = 2 * lateBeat
	}
	c.lastAt, c.closed = max(c.lastAt, at), false
	return c
}

// flapping reports whether the way to a node is down now, and had failed before that.
func (m *Mesh) flapping(now time.Duration, n *node) bool {
	h := m.flaps.history[n]
	failures, downAt := h.failures[:], h.lastAt
	if nb := n.neighbour; nb != nil {
		if !m.silent(now, nb) {
			return false
		}
		if !lately(now, n.failedAt) { // no link of theirs has failed, so this one may be the way round the break that took the node away
			failures = failures[:1]
		}
		info, _ := m.links.Peer(n.id)
		if failures = slices.Concat(failures, info.Breaks[:]); now-info.HeardAt > oneFailure {
			downAt = info.HeardAt
		}
	} else if n.member || now-max(h.lastAt, m.flaps.StalledUntil) <= oneFailure {
		return false
	}
	return slices.ContainsFunc(failures, func(at time.Duration) bool { return lately(now, at) && at <= downAt+lateBeat })
}

// starves reports whether a flapping way to a node is why this side has no service.
func (m *Mesh) starves(now time.Duration, n *node) bool {
	h, since := m.flaps.history[n], max(max(m.flaps.At, m.flaps.wokeAt+serviceLag)-serviceLag, now-flapMemory)
	if h == nil || h.inTreeAt <= since || h.silentFor(now, since) <= max(realSilence, (now-since)/breakShare) || !m.flapping(now, n) {
		return false
	}
	// A link that has shared those silences, and is heard now, shows that the path is back. One that has not is on this side of it.
	return !slices.ContainsFunc(m.neighbours, func(nb *neighbour) bool {
		info, _ := m.links.Peer(nb.node.id)
		if nb.node.site == n.site && n.site != m.self.site && nb.queued(info) && now-info.HeardAt < realSilence/2 {
			return true // a path that overflows silences its links in turn, but is not down
		}
		return nb.node != n && nb.node.site == n.site && now-info.HeardAt <= lateBeat+min(info.Beat, lateBeat)+m.historyOf(nb.node, nb.boot).unsure &&
			m.listen(now, nb).silentFor(now, since) > realSilence/2
	})
}

// stepParting parts a starved side from a flapping path. Its advert has the rest of that side do the same.
func (m *Mesh) stepParting(now time.Duration) {
	f, next := &m.flaps, &m.own.next
	// A parting ends once it has brought service. A node that is left alone can have no host.
	if next.PartsFrom != "" && (now >= f.partedAt+holdDown || f.At > f.partedAt || len(m.view.Members) == 1) {
		next.PartsFrom = ""
		m.own.changedUrgently()
	}
	if now < f.listenAt {
		return
	}
	f.listenAt = now + listenGap
	m.listenToAll(now)
	// A parting that has brought no service is not tried again.
	starved := now-max(f.At, f.wokeAt) > max(starvedAfter+max(0, lastChance-m.self.site.longest), m.view.SlowJoin)
	if starved && (f.At > f.triedAt || m.view.leaving) && len(m.view.Members) > 1 && next.PartsFrom == "" {
		if i := slices.IndexFunc(m.ranked(), func(n *node) bool { return m.starves(now, n) }); i >= 0 {
			n := m.ranked()[i]
			m.log.Warn("leaving a path that keeps failing", "peer", n.id, "site", n.site.name)
			f.partedAt, next.PartsFrom = now, n.id
			m.own.changedUrgently()
		}
	}
	if !m.view.leaving || now-f.At <= realSilence { // a node that is served has no cause to join in
		return
	}
	for _, nb := range m.neighbours {
		if nb.greeted && m.shuns(now, nb) {
			m.historyOf(nb.node, nb.boot).shunnedAt = now
			m.links.Close(now, nb.node.id)
		}
	}
}

func (m *Mesh) listenToAll(now time.Duration) {
	tree := m.view.Tree(m.flaps.lastHost)
	for _, nb := range m.neighbours {
		if nb.routedBy != tree {
			nb.routedBy, nb.inTree = tree, tree.Parent(m.self.id) == nb.node.id || tree.Parent(nb.node.id) == m.self.id
		}
		if c := m.listen(now, nb); nb.inTree {
			c.inTreeAt = now
		}
	}
}

// shuns reports whether a link shares the path that this side is leaving.
func (m *Mesh) shuns(now time.Duration, nb *neighbour) bool {
	if !nb.node.member {
		// An open link to another site may be a sound way round, whose adverts have yet to come.
		other := nb.open() && !m.silent(now, nb) && !slices.Contains(m.view.partsFrom, nb.node.site)
		return m.view.Parting && !other && now < m.heldUntil(now, nb)
	}
	return m.flapping(now, nb.node) || nb.node.site != m.self.site && slices.Contains(m.view.partsFrom, nb.node.site) && m.silent(now, nb)
}

// notePartings completes a new view. A parting has worked if its node has left with others, and none has left since for another cause.
func (m *Mesh) notePartings(now time.Duration, v *View) {
	for _, a := range v.Core {
		if a.PartsFrom == "" {
			continue
		}
		v.leaving = true
		n := m.find([]byte(a.PartsFrom))
		if n == nil {
			continue
		}
		if a.Site == m.own.next.Site { // another site's way there says nothing of this one's
			v.partsFrom = append(v.partsFrom, n.site)
		}
		if h := m.flaps.history[n]; h != nil && !n.member && len(v.Left) > 1 {
			left := slices.Sorted(slices.Values(v.Left))
			v.Parting = v.Parting || left[len(left)-2] >= h.leftAt-oneFailure && left[len(left)-1] <= h.leftAt+oneFailure
		}
	}
	if m.view != nil && m.view.leaving != v.leaving {
		if m.greetAt = longAgo; v.leaving {
			m.flaps.triedAt = now
		}
	}
}
