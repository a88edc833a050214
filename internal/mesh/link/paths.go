package link

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"atoll/internal/data/wire"
)

const (
	// maxLearned bounds the paths that nobody gave. Every given one is tried.
	maxLearned = 8
	// How often a path is pinged: one in doubt, one that answers, and one that never has.
	eagerPing, steadyPing, rarePing = 100 * time.Millisecond, 2 * time.Second, 10 * time.Second
	// A path is taken by choice after goodStreak answers in a row, and left
	// after badStreak misses even while acks come by another way.
	goodStreak, badStreak = 3, 5
	// forgetStreak is the misses after which an address that nobody gave is forgotten.
	forgetStreak = 8
)

// A path is one address of the peer. It is judged by pings, whose pongs return
// to the address that they came from, so only a two-way path ever answers.
type path struct {
	id    uint64
	addr  netip.AddrPort
	given bool
	// replaced says that the peer went from here to a new address, so no radio or tunnel has failed.
	replaced bool
	thinness

	rtt        time.Duration
	loss       float64
	answeredAt time.Duration // 0 if never
	usedAt     time.Duration // when the peer last sent data by it, while it was not the current one
	answers    int           // in a row
	misses     int           // in a row
	failures   int           // times that it died in use: each doubles the streak that it needs

	awaited          bool
	pingedAt, pingAt time.Duration
	firstPingAt      time.Duration

	observed  netip.AddrPort // this node's address, as the peer sees it on this path
	observeAt time.Duration
}

// cost ranks paths. A few pings cannot tell light loss apart, so only heavy loss counts.
func (p *path) cost() time.Duration {
	if p.misses >= badStreak {
		return time.Hour
	}
	cost := p.rtt + seconds(max(p.loss-0.2, 0))
	if p.shunned() {
		cost += thinCost + seconds(thinBytes/p.width())
	}
	return cost
}

// mayBeLong reports whether a path's answer may take longer than a search.
func (p *path) mayBeLong() bool { return p.answers == 0 || p.rtt > longPath }

type paths struct {
	all     []*path
	current *path
	longest Path // of those that have answered
	movedAt time.Duration
	lastID  uint64
	due     time.Duration // the earliest pingAt, or before it
}

func (ps *paths) at(addr netip.AddrPort) *path {
	return find(ps.all, func(p *path) bool { return p.addr == addr })
}

func (ps *paths) add(addr netip.AddrPort) *path {
	ps.lastID++
	p := &path{id: ps.lastID, addr: addr}
	ps.all, ps.due = append(ps.all, p), 0
	return p
}

func (ps *paths) give(addrs []netip.AddrPort) {
	for _, p := range ps.all {
		p.given = false
	}
	for _, addr := range addrs {
		p := ps.at(unmapped(addr))
		if p == nil {
			p = ps.add(unmapped(addr))
		}
		p.given = true
	}
}

// learn notes the source of an authentic packet. It is only a candidate until it answers.
func (ps *paths) learn(now time.Duration, from netip.AddrPort) {
	if from == ps.current.addr {
		return
	}
	if p := ps.at(from); p == nil {
		spare := slices.DeleteFunc(slices.Clone(ps.all), func(p *path) bool { return p.given || p == ps.current })
		if len(spare) >= maxLearned {
			ps.all = without(ps.all, spare[0])
		}
		ps.add(from)
	} else if p.answers == 0 && now-p.pingedAt > 2*eagerPing+2*p.rtt {
		p.pingAt, ps.due = now, 0
	}
}

func (l *link) noteUse(now time.Duration, from netip.AddrPort) {
	if p := l.paths.at(from); p != nil {
		p.usedAt = now
		l.followAtOnce(now, p)
		l.failOver(now)
	}
}

// followAtOnce moves to a new address of the peer before it has answered a ping, if the old one has gone
// quiet. On a long path that round trip would take writes past their deadline. A search undoes a mistake.
func (l *link) followAtOnce(now time.Duration, p *path) {
	if l.rtt.long() && p.answeredAt == 0 && p.misses == 0 && now-l.watch.heardAt > fastBeat+2*l.rtt.spread {
		p.rtt = l.rtt.least()
		l.move(now, p)
	}
}

// best is the cheapest path that qualifies, other than the current one.
func (ps *paths) best(qualifies func(*path) bool) (best *path) {
	for _, p := range ps.all {
		if p != ps.current && qualifies(p) && (best == nil || p.cost() < best.cost()) {
			best = p
		}
	}
	return best
}

func (ps *paths) spareSilence(now time.Duration) (longest time.Duration) {
	for _, p := range ps.all {
		if p != ps.current && p.given && !p.replaced && p.answeredAt > 0 && p.misses >= badStreak {
			longest = max(longest, now-p.answeredAt)
		}
	}
	return longest
}

// stepPaths pings each path at its slow pace, and moves to one that is clearly better.
func (l *link) stepPaths(now time.Duration) time.Duration {
	ps := &l.paths
	if now < ps.due {
		return ps.due
	}
	ps.all = slices.DeleteFunc(ps.all, func(p *path) bool { return p.misses >= forgetStreak && !p.given && p != ps.current })
	// A move counts as proof of the peer, so during a search an answer from before it will not do.
	better := ps.best(func(p *path) bool {
		return p.answers >= goodStreak<<min(p.failures, 3) && (l.watch.rounds == 0 || p.answeredAt > l.watch.searchAt)
	})
	if better != nil && better.cost()+3*time.Millisecond < ps.current.cost()*3/4 {
		l.move(now, better)
	}
	ps.due = never
	for _, p := range ps.all {
		if now >= p.pingAt {
			l.probePath(now, p)
		}
		ps.due = min(ps.due, p.pingAt)
	}
	return ps.due
}

func (l *link) probePath(now time.Duration, p *path) {
	if p.awaited {
		p.answers, p.misses = 0, p.misses+1
		if p.misses <= 2 { // more is an outage
			p.loss += (1 - p.loss) / 16
		}
	}
	wait := min(eagerPing<<min(p.misses/2, 8), steadyPing)
	if p == l.paths.current && l.watch.spares() {
		wait = steadyPing + l.rtt.smooth
	} else if p.answeredAt == 0 {
		wait = min(time.Second<<min(p.misses, 8), rarePing)
		if l.watch.minor && p.given && p != l.paths.current { // a search tries it anyway
			wait = 3 * rarePing
		}
	}
	p.firstPingAt = cmp.Or(p.firstPingAt, now)
	p.awaited, p.pingedAt, p.pingAt = true, now, l.e.onGrid(now+wait+2*p.rtt)
	l.ping(now, p)
}

func (l *link) ping(now time.Duration, p *path) {
	b := wire.AppendInt(wire.AppendUint(append(l.begin(), framePing), p.id), int64(now))
	l.emitSignal(now, p.addr, wire.AppendUint(wire.AppendUint(b, uint64(p.carried)>>10), uint64(l.e.feed.packed())>>10))
}

// emitSignal sends a ping or a pong. On the current path it also serves as a beat.
func (l *link) emitSignal(now time.Duration, to netip.AddrPort, b []byte) {
	if to == l.paths.current.addr {
		b = l.appendAck(b, now)
	}
	l.emit(now, to, b, sent{})
}

func (l *link) onPing(now time.Duration, from netip.AddrPort, r *wire.Reader) {
	id, at, carried, feed := r.Uint(), r.Int(), float64(min(r.Uint(), MaxQueued>>10)<<10), r.Uint()
	if r.Err() != nil {
		return
	}
	l.gauge.peerFeed = float64(min(feed, MaxQueued>>10) << 10)
	if p := l.paths.at(from); p != nil && p.peerCarried != carried {
		p.peerCarried, l.paths.due = carried, 0
	}
	if from == l.paths.current.addr && !l.mayPong(now) {
		return
	}
	var scratch [18]byte
	// A zone names an interface of this machine, which means nothing to the peer.
	source, _ := netip.AddrPortFrom(from.Addr().WithZone(""), from.Port()).AppendBinary(scratch[:0])
	b := wire.AppendInt(wire.AppendUint(append(l.begin(), framePong), id), at)
	l.emitSignal(now, from, wire.AppendBytes(b, source))
}

func (l *link) onPong(now time.Duration, r *wire.Reader) {
	id, sentAt := r.Uint(), time.Duration(r.Int())
	var observed netip.AddrPort
	if observed.UnmarshalBinary(r.Bytes()) != nil || sentAt < 0 || sentAt > now {
		r.Fail()
		return
	}
	p := find(l.paths.all, func(p *path) bool { return p.id == id })
	if p == nil {
		return
	}
	// The estimate falls at once and rises slowly, so a path is not left for its own queue.
	if sample := now - sentAt; p.rtt == 0 || sample < p.rtt {
		p.rtt = sample
	} else if sentAt >= l.rtt.trustFrom {
		p.rtt += (min(sample, 2*p.rtt+20*time.Millisecond) - p.rtt) / 8
	}
	if p == l.paths.current && sentAt >= l.rtt.trustFrom {
		l.rtt.low.add(now, now-sentAt) // an idle link has few other samples
		l.watch.lag.add(now, now-sentAt-l.rtt.least()*5/4)
	}
	p.answeredAt, p.misses, p.replaced = now, 0, false
	if longest := &l.paths.longest; p.rtt > longest.RTT || p.addr == longest.Addr {
		*longest = Path{p.addr, p.rtt}
	}
	if p.awaited {
		p.awaited, p.answers, p.loss = false, p.answers+1, p.loss*15/16
		p.pingAt = l.e.onGrid(now + steadyPing)
		if p == l.paths.current && (l.watch.minor || l.watch.spares()) && p.answers >= goodStreak {
			p.pingAt = l.e.onGrid(now + rarePing)
		} else if p != l.paths.current && p.answers < goodStreak<<min(p.failures, 3) {
			p.pingAt = l.e.onGrid(now + eagerPing<<min(p.failures, 3))
		}
		l.paths.due = 0
	}
	l.watch.echoed = max(l.watch.echoed, sentAt)
	l.reached(sentAt)
	l.heard(now, p == l.paths.current)
	l.failOver(now)
	if observed.IsValid() && (observed != p.observed || now >= p.observeAt) {
		p.observed, p.observeAt = observed, now+steadyPing/2
		l.e.cfg.Handler.Observed(now, observed)
	}
}

// move changes the path in use. The streams and packet numbers go on, so
// nothing is lost or repeated; all that was measured of the old path is dropped.
func (l *link) move(now time.Duration, to *path) {
	l.e.cfg.Log.Info("link moved", "peer", l.peer.id, "from", l.paths.current.addr, "to", to.addr, "rtt", to.rtt)
	l.paths.current.replaced = now-cmp.Or(to.firstPingAt, now) < steadyPing
	l.paths.current, l.paths.movedAt = to, now
	l.rtt = newRoundTrip(now, to.rtt)
	l.relearn(now)
	l.e.thinChanges++
	l.arrivals.reorder, l.arrivals.ackAt = to.rtt/4, now
	l.watch.breaks, l.sizing = [3]time.Duration{}, sizing{}
	l.heard(now, true)
	l.watch.roundAt += to.rtt // the first acks are a round trip away
}

// relearn starts the search for the path's capacity anew.
func (l *link) relearn(now time.Duration) {
	l.abandonFlight()
	l.gauge.forgetCalm()
	l.control = newCongestion(now, l.e.feed.rateFor(&l.rtt), &l.rtt)
	l.settle(now)
}
