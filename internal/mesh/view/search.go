package view

import (
	"net/netip"
	"slices"
	"time"

	"atoll/internal/data/timers"
	"atoll/internal/mesh/link"
)

// Lost links may not be a split: another path may exist that no link was using.
// So a node that loses more than one crash explains searches for such a path, and
// says so in its advert. The election starts no second host while any member searches.
//
// Both sides search, from the first sign of silence, so a path is found sooner than by the usual probes.
const (
	// contactLength is how long after its start handshakes and greetings prolong a search.
	contactLength = 4500 * time.Millisecond
	// A lost peer's probe is the first sign of a long path. It may work only one way, so it counts only
	// until the answer is due from a path that came up before the split was real. That is from when their link last worked.
	probedLength = realSilence + link.LongestTrip + searchGap
	// joinTrips is the round trips that those take, with one to spare.
	joinTrips = 5
	// An answer that took longer than slowestPath lay in the socket of a paused node.
	slowestPath = 2 * time.Second
	// A join over a quickPath needs no more than the usual time.
	quickPath = link.LongestTrip * 3 / 4
	searchGap = timers.SearchGap
	// firstSought is how many more nodes of a quiet site the first wave dials. Each wave doubles that.
	firstSought = 2
	// An island has wavePackets for each wave's dials to sites that have never had a link to the dialler's, however many sites it has.
	// Its gateways share them, and the nodes at the break share as many again. That covers all pairs of about a dozen sites.
	wavePackets = 1500
)

// search is this node's part in its island's search.
type search struct {
	beganAt time.Duration // the island's latest, as far as this node knows
	until   time.Duration // this node's own, unless there is contact
	lostAt  time.Duration // its last link to fail

	// The last time that a link which has failed worked: of this node's, and of any member's.
	workedAt, brokeAt time.Duration

	// A node that has been alone has no loss to start from, and waits for a whole sweep.
	sweptAt time.Duration

	slowJoin time.Duration // see inContact

	prober   *node // see Probed; nil once its answer is overdue
	probedAt time.Duration

	hadQuiet bool // some link was, at the last step
	waveAt   time.Duration
	turn     int // among the wanted nodes
	dueAt    time.Duration
}

// Searching reports whether nodes outside the view may yet prove to be in reach.
func (v *View) Searching(now time.Duration) bool {
	return v.Absent > 0 && (v.searchers > 0 || now < v.sweptAt)
}

// noteSearch completes a new view.
func (m *Mesh) noteSearch(now time.Duration, v *View) {
	s, old := &m.search, m.view
	if old == nil {
		old = v
	}
	for _, a := range v.Core {
		if v.SlowJoin = max(v.SlowJoin, a.slowJoin); a.searching {
			v.searchers++
		}
	}
	if len(old.Members) == 1 && now >= s.until {
		s.sweptAt = now + sweepPeriod
	}
	v.sweptAt, v.BrokeAt = s.sweptAt, s.brokeAt
	if v.searchers > 0 && old.searchers == 0 && !m.own.next.searching {
		s.beganAt = now
	}
}

// beginSearch starts this node's search, or lengthens it. It lasts longer in a site that is known to have a long link.
func (m *Mesh) beginSearch(now time.Duration, lost *neighbour) {
	s := &m.search
	if now >= s.until {
		m.log.Info("searching for another path", "lost", lost.node.id)
	}
	s.beganAt = now
	s.until = max(s.until, now+max(m.view.LongestTrip.Search(), m.self.site.longest*5/4+2*searchGap))
}

// searchAfter starts a search, unless the crash of one peer explains a lost link.
func (m *Mesh) searchAfter(now time.Duration, lost *neighbour) {
	second := now-m.search.lostAt < m.view.LongestTrip.Search()
	m.search.lostAt = now
	switch {
	case lost.sought: // that was seen to when it fell quiet
	case second || m.cutOffFrom(lost.node.site) && m.answersFor(lost.node.site):
		m.beginSearch(now, lost)
	}
}

// cutOffFrom reports whether this node has no working link to a site.
func (m *Mesh) cutOffFrom(s *site) bool {
	return !slices.ContainsFunc(m.neighbours, func(nb *neighbour) bool { return nb.node.site == s && !nb.quiet })
}

// answersFor reports whether this node cannot leave the search for a site to its top gateway.
func (m *Mesh) answersFor(s *site) bool {
	top := m.plan.top
	if m.plan.gateway || s == m.self.site || top == nil || !top.member {
		return true
	}
	return !slices.ContainsFunc(m.adverts[top.slot].peers, func(slot int32) bool { return m.nodes[slot].site == s })
}

func (m *Mesh) stepSearch(now time.Duration) {
	s := &m.search
	quiet := m.links.Quiet()
	if len(quiet) > 0 || s.hadQuiet {
		m.noteQuiet(now, quiet)
	}
	s.dueAt = never
	m.dialProber(now)
	var contact bool
	contact, s.slowJoin = m.inContact(now)
	lateJoin := m.lateJoin(now)
	searching, slowJoin := now < s.until || contact || lateJoin > 0, max(s.slowJoin, lateJoin)
	if next := &m.own.next; searching != next.searching || slowJoin != next.slowJoin {
		next.searching, next.slowJoin = searching, slowJoin
		m.own.changedUrgently()
	}
	if s.hadQuiet || m.view.searchers > 0 && now < s.beganAt+m.view.LongestTrip.Search() {
		if now >= s.waveAt {
			m.searchWave(now)
		}
		s.dueAt = s.waveAt
	}
	if now < s.until {
		s.dueAt = min(s.dueAt, s.until)
	} else if searching {
		s.dueAt = min(s.dueAt, now+searchGap/4)
	}
}

// noteQuiet starts a search when all links to a site have fallen quiet.
func (m *Mesh) noteQuiet(now time.Duration, quiet []string) {
	for _, nb := range m.neighbours {
		nb.quiet = nb.node.site != nil && slices.Contains(quiet, nb.node.id)
		nb.sought = nb.sought && nb.quiet
	}
	m.search.hadQuiet = false
	for _, nb := range m.neighbours {
		if nb.quiet && !nb.sought && nb.open() && m.cutOffFrom(nb.node.site) {
			if nb.sought = true; m.answersFor(nb.node.site) {
				nb.node.site.waveSize = firstSought
				m.beginSearch(now, nb)
			}
		}
		m.search.hadQuiet = m.search.hadQuiet || nb.quiet
	}
}

// seeks reports whether a search is under way for a site whose links have not dropped yet.
func (m *Mesh) seeks(s *site) bool {
	return m.search.hadQuiet && slices.ContainsFunc(m.neighbours, func(nb *neighbour) bool { return nb.sought && nb.node.site == s })
}

// searchWave dials the gateways that have been out of reach, and more members of each site that has fallen quiet.
func (m *Mesh) searchWave(now time.Duration) {
	m.search.waveAt = now + searchGap
	if m.view.searchers > 0 && now < m.search.beganAt+m.view.LongestTrip.Search() {
		m.dialGateways(now)
	}
	var done []*site
	for _, nb := range m.neighbours {
		s := nb.node.site
		if !nb.sought || slices.Contains(done, s) || !m.cutOffFrom(s) || !m.answersFor(s) {
			continue
		}
		done = append(done, s)
		// The best, again and again, since they are its next hubs. The rest only once.
		tried, left := 0, s.waveSize
		for _, n := range m.ranked() {
			if n.site != s || !n.member || n.neighbour != nil || left == 0 {
				continue
			}
			if tried++; tried <= firstSought || now-n.dialledAt >= alarmLength {
				m.dial(now, n)
				n.soughtAt = now
				left--
			}
		}
		s.waveSize = min(2*s.waveSize, maxWave)
	}
}

// dialGateways dials those of the near sites, and of the others in turn, as far as this node's share of a wave goes.
func (m *Mesh) dialGateways(now time.Duration) {
	s, wanted := &m.search, m.plan.wanted
	share := wavePackets / (m.plan.remote + 1)
	if m.own.next.searching {
		share += wavePackets / m.view.searchers
	}
	first := s.turn
	for i := range wanted {
		switch n := wanted[(first+i)%len(wanted)]; {
		case n.site == m.self.site:
		case n.site.near:
			m.dial(now, n)
		case share > 0:
			m.dial(now, n)
			share, s.turn = share-len(n.addresses), (first+i+1)%len(wanted)
		}
	}
}

// Probed notes the first lost node to probe this one after a break. If one pair is the only way round,
// the far end's sweep may come to it long before this end's does.
func (m *Mesh) Probed(now time.Duration, from netip.AddrPort) {
	s, lostAt := &m.search, m.probes.lostAt
	// A later probe is not from a path that came up in time. Over one that works one way, it would only prolong the wait.
	sentBy := max(lostAt+timers.SweptAfter, max(s.brokeAt, s.workedAt)+realSilence+2*searchGap)
	if m.flaps.Host != "" || s.probedAt > lostAt || now > sentBy+link.LongestTrip/2 {
		return
	}
	if n := m.nodeAt(from); n != nil && !n.member && m.onlyWayBack(now, n, link.LongestTrip) {
		s.prober, s.probedAt = n, now
	}
}

func (m *Mesh) dialProber(now time.Duration) {
	s := &m.search
	switch n := s.prober; {
	case n == nil:
	case n.member || now > s.probedAt+link.LongestTrip+searchGap:
		s.prober = nil
	case now >= n.dialledAt+searchGap && m.onlyWayBack(now, n, link.LongestTrip) && !m.triesHubs(now):
		m.dial(now, n)
	}
}

// lateJoin is how long a side with no host should wait, from its last service, for a new link to a node that it has just lost.
// A long path that is found late needs more than the usual time. It gets that only while it is heard, and has not failed before.
func (m *Mesh) lateJoin(now time.Duration) (wait time.Duration) {
	if m.flaps.Host != "" {
		return 0
	}
	for _, nb := range m.neighbours {
		h, needs := m.flaps.history[nb.node], (lostLength + joinTrips*min(nb.cost.value, link.LongestTrip)).Round(time.Second)
		if h == nil || nb.node.member || nb.cost.value <= greetPatience || now >= h.leftAt+needs || m.silent(now, nb) {
			continue
		}
		if before, _ := m.failures(now, nb); !lately(now, before) {
			wait = max(wait, needs)
		}
	}
	return wait
}

// inContact reports whether the latest search has had an answer from a node that is not in the view by a working
// link yet. slowJoin is how long its path needs for that, if it is longer than any that the promises allow for.
func (m *Mesh) inContact(now time.Duration) (contact bool, slowJoin time.Duration) {
	if m.sheltered() { // or each leaf that hears a lost one would tell the island
		return false, 0
	}
	began, swept := m.search.beganAt, m.search.sweptAt-2*searchGap
	if now >= swept && m.view.Absent > 0 { // no sooner, or a site that starts would flood twice as many adverts
		began = max(began, swept)
	}
	if now >= began+max(contactLength, m.search.slowJoin) {
		return false, 0
	}
	trip, shaking := m.links.Shaking(now, func(peer string) bool {
		n := m.find([]byte(peer))
		return n == nil || !n.member || m.seeks(n.site)
	})
	probed := m.search.prober != nil || slices.ContainsFunc(m.probes.sweeps[lostPeers].nodes, func(n *node) bool {
		return m.links.ProbedAt(n.id) > n.failedAt && now-m.flaps.history[n].lastAt < probedLength
	})
	if !shaking && !probed && len(m.probes.putOff) == 0 && !slices.ContainsFunc(m.neighbours, func(nb *neighbour) bool {
		return !nb.quiet && (m.stranger(nb) || nb.found && !slices.Contains(m.adverts[nb.node.slot].peers, m.self.slot))
	}) {
		return false, 0
	}
	// An answer can also be slow for having lain in a paused node's socket. A quick link then shows that.
	if slices.ContainsFunc(m.neighbours, func(nb *neighbour) bool {
		info, _ := m.links.Peer(nb.node.id)
		return m.stranger(nb) && info.MinRTT < quickPath
	}) {
		return true, 0
	}
	if slowJoin = m.search.slowJoin; trip > link.LongestTrip && trip <= slowestPath {
		slowJoin = max(slowJoin, (joinTrips * trip).Round(time.Second))
	}
	return true, slowJoin
}
