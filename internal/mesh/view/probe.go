package view

import (
	"net/netip"
	"slices"
	"time"

	"atoll/internal/data/timers"
)

// A sweep dials a list of absent nodes in turn, for ever.
type sweep struct {
	period time.Duration // for one pass, if the list is short enough
	gap    time.Duration // the least time for each packet, which bounds the rate

	nodes []*node
	turn  int
	at    time.Duration
}

// The sweeps. Only gateways run those of hubs, gateways, forgotten nodes and addresses.
const (
	lostPeers      = iota // whose links to this node have just failed
	ownWays               // that have just left the view, and to which this node may have the only way; see ways.go
	justLeft              // all that have, of this site and near sites, if they are enough for a host
	nearHubs              // of this site, and of wholly absent near sites
	remoteGateways        // of the other wholly absent sites
	nearNodes             // all absent nodes of this site and near sites
	remoteNodes           // all the rest
	forgottenNodes        // so that islands which have forgotten each other still merge
	oldAddresses          // for whoever is there now, since nodes may have exchanged them
	sweeps
)

const (
	// sweepPeriod is the time in which every absent node is dialled, unless they are very many. After a loss the sweeps hurry, within their rates.
	sweepPeriod = 1500 * time.Millisecond
	// A leaf with a host makes the dials of so long together, since each wake-up costs it more than a packet.
	leafBatch = 150 * time.Millisecond
	// Most breaks are short, so a peer is dialled often for this long after its link fails.
	lostLength = 3 * time.Second

	// Together, the members of a view dial the nodes that have just left at most once in islandGap. So a small side
	// finds even a new path at once, and a large one does not fill a thin path just as it comes up.
	islandGap = time.Second / 1500
	// lastCallPackets is what they may send at one moment.
	lastCallPackets = 1500

	// After a link fails, absent nodes are dialled in waves that double in size.
	// Best ranks come first, so if the first wave finds the new hubs, the rest of
	// the site is back in the view before it would have been dialled.
	alarmLength = time.Second
	waveGap     = 30 * time.Millisecond
	firstWave   = 6
	maxWave     = 48

	// Seeds are dialled while no member has their address. They go one at a time,
	// since the first to answer usually brings the others into the view.
	gatewaySeedPeriod = 300 * time.Millisecond
	seedPeriod        = 3 * time.Second
	minSeedGap        = 60 * time.Millisecond

	// A hush comes only once in hushGap, so a flapping node cannot hide the others.
	hushLength = time.Second
	hushGap    = 5 * time.Second
	// A sweep this short makes few links, and may as well speed a merge.
	fewAbsent = 12
)

// probes is the search for the known nodes that are outside the view.
type probes struct {
	at     time.Duration
	sweeps [sweeps]sweep
	ways   []way // to the nodes of ownWays

	alarmUntil time.Duration
	waveAt     time.Duration
	waveSize   int

	lostAt   time.Duration // when a node last left the view
	calledAt time.Duration // see lastCall
	hushedAt time.Duration
	putOff   []putOff // at most one for each site

	seeds     []netip.AddrPort
	seedTurn  int
	lastSeed  time.Duration
	seedsView *View // the last view that was seen to hold every seed
}

func newProbes(seeds []netip.AddrPort, now time.Duration) probes {
	return probes{
		at: now,
		sweeps: [sweeps]sweep{
			lostPeers:      {period: 50 * time.Millisecond, gap: 4 * time.Millisecond},
			ownWays:        {period: 50 * time.Millisecond, gap: 20 * time.Millisecond},
			justLeft:       {period: 50 * time.Millisecond, gap: 4 * time.Millisecond},
			nearHubs:       {period: 250 * time.Millisecond, gap: 15 * time.Millisecond},
			remoteGateways: {period: 500 * time.Millisecond, gap: 40 * time.Millisecond},
			nearNodes:      {period: sweepPeriod, gap: 12 * time.Millisecond},
			remoteNodes:    {period: sweepPeriod, gap: 80 * time.Millisecond},
			forgottenNodes: {period: 10 * time.Second, gap: time.Second},
			oldAddresses:   {period: seedPeriod, gap: 250 * time.Millisecond},
		},
		// One wave only: a whole site may be starting, and all of it would answer.
		alarmUntil: now, waveAt: now, waveSize: firstWave,
		seeds: slices.Clone(seeds), lastSeed: longAgo, hushedAt: longAgo, lostAt: longAgo,
	}
}

func (p *probes) raiseAlarm(now time.Duration) {
	if p.waveAt == never {
		p.waveAt, p.waveSize, p.at = now, firstWave, now
	}
	p.alarmUntil = now + alarmLength
}

// hush pauses the sweeps of all nodes of other sites, since a probe has just got through.
// That link will bring its island. More would each cost a handshake and seconds of heartbeats.
func (p *probes) hush(now time.Duration) {
	if now-p.hushedAt >= hushGap {
		p.hushedAt = now
	}
}

func (p *probes) hushed(now time.Duration, i int) bool {
	return now-p.hushedAt < hushLength && (i == justLeft || (i == nearNodes || i == remoteNodes) && len(p.sweeps[i].nodes) > fewAbsent)
}

func (n *node) justLost(now time.Duration) bool { return now-n.failedAt < lostLength }

// justLeft reports whether the break that took a node out of the view may still end in time to be no split.
func (m *Mesh) justLeft(now time.Duration, n *node) bool {
	h := m.flaps.history[n]
	return h != nil && h.leftAt > 0 && now-h.leftAt < realSilence
}

// listAbsent shares the absent nodes among the sweeps: this site's first, and
// then by rank.
func (m *Mesh) listAbsent(now time.Duration) {
	ranked := m.ranked()
	for _, n := range ranked {
		n.site.known, n.site.members, n.site.absent = 0, 0, 0
	}
	for _, n := range ranked {
		if n.inSite = n.site.known; n.forgotten() {
			continue
		}
		if n.site.known++; n.member {
			n.site.members++
		}
	}
	s := &m.probes.sweeps
	for i := range s {
		s[i].nodes = s[i].nodes[:0]
	}
	add := func(i int, n *node) { s[i].nodes = append(s[i].nodes, n) }
	for _, own := range []bool{true, false} {
		for _, n := range ranked {
			if n.member || own != (n.site == m.self.site) {
				continue
			}
			if n.forgotten() {
				if m.plan.gateway {
					add(forgottenNodes, n)
				}
				continue
			}
			if n.justLost(now) {
				add(lostPeers, n)
			}
			if n.site.near && m.justLeft(now, n) {
				add(justLeft, n)
			}
			n.site.absent++
			fast, slow, top := remoteGateways, remoteNodes, gateways
			if n.site.near {
				fast, slow, top = nearHubs, nearNodes, hubs
			}
			if m.plan.gateway && n.site.absent <= top && (own || n.site.members == 0) {
				add(fast, n)
			}
			if m.plan.gateway {
				add(oldAddresses, n)
			}
			add(slow, n)
		}
	}
	if len(s[justLeft].nodes) == 1 {
		s[justLeft].nodes = nil
	}
	m.probes.ways = m.waysBack(s[justLeft].nodes)
	for _, w := range m.probes.ways {
		if !slices.Contains(s[ownWays].nodes, w.node) {
			add(ownWays, w.node)
		}
	}
	m.probes.at = now
}

func (m *Mesh) probe(now time.Duration) {
	if m.triesHubs(now) {
		m.probeHubs(now)
		return
	}
	p := &m.probes
	if now >= p.waveAt {
		m.wave(now)
	}
	if now >= m.seedAt() {
		m.dialSeed(now)
	}
	p.at = min(p.waveAt, m.seedAt(), m.dialPutOff(now), m.lastCall(now))
	for i := range p.sweeps {
		s := &p.sweeps[i]
		switch i {
		case lostPeers:
			s.nodes = slices.DeleteFunc(s.nodes, func(n *node) bool { return !n.justLost(now) })
		case ownWays, justLeft:
			s.nodes = slices.DeleteFunc(s.nodes, func(n *node) bool { return !m.justLeft(now, n) })
		}
		if len(s.nodes) == 0 {
			s.at = never
			continue
		}
		period := s.period
		if period == sweepPeriod && now-p.lostAt < timers.SweptAfter {
			period = timers.SweptAfter * 9 / 10
		}
		if s.at == never {
			// A random start keeps a site's nodes from all dialling the same one.
			s.turn = m.rand.IntN(len(s.nodes))
			s.at = now + time.Duration(m.rand.Int64N(int64(period)))/time.Duration(len(s.nodes))
		}
		var batch time.Duration
		if s.period == sweepPeriod && m.sheltered() {
			batch = leafBatch
		}
		for s.at = max(s.at, now-batch); now >= s.at; {
			s.turn = (s.turn + 1) % len(s.nodes)
			s.at += m.jitter(max(period/time.Duration(len(s.nodes)), m.dialInTurn(now, i, s.nodes[s.turn])))
		}
		p.at = min(p.at, max(s.at, now+batch))
	}
}

// dialInTurn dials a sweep's next node, and returns the least time that those packets take of its rate.
func (m *Mesh) dialInTurn(now time.Duration, i int, n *node) time.Duration {
	gap := m.probes.sweeps[i].gap
	switch {
	case i == ownWays:
		var addrs []netip.AddrPort
		for _, w := range m.probes.ways {
			if w.node == n {
				addrs = append(addrs, w.addr)
			}
		}
		m.links.Dial(now, n.id, addrs)
		return gap * time.Duration(len(addrs))
	case i == oldAddresses:
		m.links.Dial(now, "", slices.DeleteFunc(slices.Clone(n.addresses), m.view.advertises))
	case !m.probes.hushed(now, i) || n.site == m.self.site:
		m.dial(now, n)
	}
	if i == justLeft {
		gap = max(gap, islandGap*time.Duration(len(m.view.Members)))
	}
	return gap * time.Duration(len(n.addresses))
}

// lastCall dials all who have just left, once, as their split becomes real. Any path that has come up in time is up then,
// so one packet to each address is enough. It returns when it is due.
func (m *Mesh) lastCall(now time.Duration) time.Duration {
	p := &m.probes
	left, due := p.sweeps[justLeft].nodes, max(m.search.brokeAt, m.search.workedAt)+realSilence
	switch {
	case len(left) == 0 || p.calledAt > p.lostAt:
		return never
	case now < due:
		return due
	}
	p.calledAt = now
	share := lastCallPackets / len(m.view.Members)
	for _, i := range m.rand.Perm(len(left)) {
		if share -= len(left[i].addresses); share >= 0 && !p.hushed(now, justLeft) {
			m.dial(now, left[i])
		}
	}
	return never
}

// wave dials no node twice in one alarmLength, which bounds a flapping link's cost.
func (m *Mesh) wave(now time.Duration) {
	p := &m.probes
	left := p.waveSize
	for _, i := range []int{nearNodes, remoteGateways} {
		for _, n := range p.sweeps[i].nodes {
			if left > 0 && now-n.dialledAt >= alarmLength {
				m.dial(now, n)
				left--
			}
		}
	}
	if left == 0 {
		p.waveSize = min(2*p.waveSize, maxWave)
	}
	if p.waveAt = now + waveGap; p.waveAt > p.alarmUntil {
		p.waveAt = never
	}
}

func (m *Mesh) seedAt() time.Duration {
	p, period := &m.probes, seedPeriod
	if len(p.seeds) == 0 {
		return never
	}
	if m.plan.gateway && p.seedsView != m.view {
		period = gatewaySeedPeriod
	}
	return p.lastSeed + max(period/time.Duration(len(p.seeds)), minSeedGap)
}

func (m *Mesh) dialSeed(now time.Duration) {
	p := &m.probes
	if p.lastSeed = now; p.seedsView == m.view {
		return
	}
	for range p.seeds {
		seed := p.seeds[p.seedTurn]
		p.seedTurn = (p.seedTurn + 1) % len(p.seeds)
		if !m.view.advertises(seed) {
			m.links.Dial(now, "", []netip.AddrPort{seed})
			return
		}
	}
	p.seedsView = m.view
}

// advertises reports whether a member has an address.
func (v *View) advertises(addr netip.AddrPort) bool {
	return slices.ContainsFunc(v.Members, func(a *Advert) bool { return slices.Contains(a.Addresses, addr) })
}

// SetSeeds replaces the seeds, as when their names resolve anew.
func (m *Mesh) SetSeeds(seeds []netip.AddrPort) {
	p := &m.probes
	p.seeds, p.seedTurn, p.seedsView, p.at = slices.Clone(seeds), 0, nil, longAgo
}
