package link

import (
	"cmp"
	"net/netip"
	"time"

	"atoll/internal/data/wire"
)

// A path between sites is thin if live traffic is late on it and it delivers less than the feed, for want of capacity or through loss.
// The link then takes another path, or tells the view. A path that has been left is idle and looks well,
// so only a trial with filler at the feed's rate clears it.
const (
	// A path is judged while a write or a batch is lateAfter and two round trips old, in spans of that length.
	lateAfter = 500 * time.Millisecond
	// A path that carries the usual feed may fall behind in a burst, as after a stall, for this many spans.
	burstSpans = 6
	// Nothing is judged while packets lie in a socket for busyEnd, since a node is then the limit,
	// nor for settleTime after an outage or a move, while the link finds its rate.
	busyEnd    = 100 * time.Millisecond
	settleTime = 500 * time.Millisecond
	// A path that loses over heavyLoss is thin as soon as that has held up a write or a batch for half a span.
	heavyLoss, lossyRounds = 0.2, 3

	// A trial sends trialMargin times the feed for trialLength. It passes if trialShare arrives, and no queue builds up.
	trialLength, trialTick  = 500 * time.Millisecond, 10 * time.Millisecond
	trialMargin, trialShare = 1.2, 0.85
	trialQueue              = 50 * time.Millisecond
	// Trials are trialGap apart. The wait for the first doubles each time that a path is soon thin again.
	trialGap, longestTrialGap = 4 * time.Second, 4 * time.Minute

	// A thin path costs thinCost, and the time that it would take for thinBytes, so the widest of several is used.
	thinCost, thinBytes = 10 * time.Second, 32 << 20
	leastCarried        = 10 << 10 // keeps that under the cost of a dead path
)

// thinness is what is known of one path.
type thinness struct {
	thin bool
	// delayed says that it has been found so only behind a long queue. That may be other traffic's, which the link has yet to allow for.
	delayed bool
	// fades says that it was found so through loss. That comes in bursts, between which one trial can fit, so it must pass two in a row.
	fades, passedOnce bool
	// The bytes a second that it carries, by this end's measure and by the peer's. 0 if not found thin.
	carried, peerCarried float64
	trialAt              time.Duration
	firstGap             time.Duration
}

func (t *thinness) shunned() bool { return t.thin || t.peerCarried > 0 }

// width is what a shunned path carries, or 0 for another.
func (t *thinness) width() float64 {
	return min(cmp.Or(t.carried, t.peerCarried), cmp.Or(t.peerCarried, t.carried))
}

// A gauge follows the writes and the feed on the current path.
type gauge struct {
	from        time.Duration // the start of the span, or 0 if they are on time
	waiting     int           // unsent bytes then
	delivered   int           // bytes since, in any order
	behind      int           // spans in a row
	blindUntil  time.Duration
	busyAt      time.Duration // see busyEnd
	paused      bool          // see SetPaused
	use         Use
	foundThinAt time.Duration // the last span in which it was
	queuedAt    time.Duration // when a long queue last stood on it, either way
	peerFeed    float64

	calm     fates // lately, while no queue or busy node could explain a loss
	fadeAt   time.Duration
	calmFrom time.Duration // packets from before then may have been repeated for a stalled peer, and overflowed
	// Those since a write or a batch was last on time, and how many rounds of them had heavy loss.
	// A link that has slowed sends too little to outweigh its good past. One gap spoils fewer than lossyRounds.
	sinceLate fates
	badRounds int
}

func (g *gauge) addCalm(round fates) {
	g.calm.add(round)
	if g.sinceLate.add(round); round.loss() > heavyLoss {
		g.badRounds++
	}
}

func (g *gauge) forgetCalm() { g.calm, g.sinceLate, g.badRounds = fates{}, fates{}, 0 }

func (g *gauge) lossy() bool {
	heavy := func(f fates) bool { return f.lost > 8*longestBurst && f.loss() > heavyLoss }
	return heavy(g.calm) || g.badRounds >= lossyRounds && heavy(g.sinceLate)
}

// A trial is the sending end of one. It is named by its start.
type trial struct {
	path          *path // nil if none runs
	began, tickAt time.Duration
	credit        float64 // bytes. What else the link sends on that path counts too
	sent, arrived uint64
	least         time.Duration // of the ways out, which include the offset between the clocks and no wait for either node
	queued        int           // answers in a row
}

// blind discounts the present span, and the time until then.
func (g *gauge) blind(until time.Duration) {
	g.from, g.behind, g.blindUntil = 0, 0, max(g.blindUntil, until)
}

func (l *link) settle(now time.Duration) { l.gauge.blind(now + settleTime + 4*l.rtt.least()) }

// SetPaused says that a peer has fallen behind the feed on this link, and takes it as backlog.
func (e *Endpoint) SetPaused(peer string, paused bool) {
	if l := e.linkTo(peer); l != nil {
		l.gauge.paused = paused
	}
}

// A Use says whether a site that lags needs all of the path that a link is on.
type Use uint8

// The uses.
const (
	Unneeded Use = iota
	Needed       // through this link
	Shared       // through another, so this one cannot tell whether the path is full
)

// SetUse keeps trials from filling a path that a site needs; see mayFill.
func (e *Endpoint) SetUse(peer string, use Use) {
	if l := e.linkTo(peer); l != nil {
		l.gauge.use = use
	}
}

// Excuse says that a link's queue is bulk work, which is being slowed. As with a busy node, that says nothing against its path.
func (e *Endpoint) Excuse(now time.Duration, peer string) {
	if l := e.linkTo(peer); l != nil {
		l.gauge.busyAt = now
		l.settle(now)
	}
}

// Narrow reports that batches wait for a path between sites, which has just been found full at about the feed's rate or less.
// That is known a second before the path is judged thin. Delay alone does not count, since a busy router or node makes that too.
// Nor does loss alone: commands would fare no better in a fade, and the tree may soon go round it.
func (e *Endpoint) Narrow(peer string) bool {
	l := e.linkTo(peer)
	if l == nil || !l.watch.far || l.out[Feed].unsent() == 0 || e.now < l.gauge.busyAt+settleTime {
		return false
	}
	return l.control.filled(e.now) && e.Tight(peer)
}

// Tight reports that a path has carried only about the feed's rate or less, since it was last found full.
// Only traffic raises that figure, so it says nothing of a path that has had too little to fill it for a while.
func (e *Endpoint) Tight(peer string) bool {
	l := e.linkTo(peer)
	if l == nil || l.control.filledAt == 0 || !l.control.filled(e.now) && l.out[Backlog].unsent() == 0 {
		return false
	}
	return l.control.capacity < trialMargin*max(e.feed.packed(), e.feed.usual())
}

// late reports whether a write or a batch has been on its way for a span.
func (l *link) late(now, span time.Duration) bool {
	old := func(s *outStream) bool { return s.messages.len() > 0 && now-s.messages.at(0).at >= span }
	return old(&l.out[Write]) || old(&l.out[Feed]) || l.gauge.paused && old(&l.out[Backlog])
}

func (l *link) stepGauge(now time.Duration) {
	g, span := &l.gauge, lateAfter+2*(l.rtt.least()+l.control.last.back)
	waiting := l.out[Write].unsent() + l.out[Feed].unsent()
	if l.control.behindLongQueue(now) {
		g.queuedAt = now
	}
	if now >= g.fadeAt {
		g.calm, g.fadeAt = fates{g.calm.acked / 2, g.calm.lost / 2}, now+2*span
	}
	heldUp := l.watch.far && l.late(now, span/2)
	if !heldUp {
		g.sinceLate, g.badRounds = fates{}, 0
	}
	switch {
	case heldUp && g.lossy() && !l.paths.current.thin:
		l.markThin(now, l.control.total*(1-g.calm.loss()), false)
		l.paths.current.fades = true
		return
	case !l.watch.far || now < g.blindUntil || !l.late(now, span):
		g.blind(0)
		return
	case now-l.watch.confirmedAt > min(2*l.quietAfter(), span*2/3):
		l.settle(now)
		return
	case g.from == 0:
	case now-g.from < span:
		return
	default:
		if g.behind++; waiting <= g.waiting {
			g.behind = 0
		}
		if carried := float64(g.delivered) / (now - g.from).Seconds(); g.behind >= burstSpans || carried < l.e.feed.usual() {
			l.markThin(now, carried, g.queuedAt > g.from-span)
		}
	}
	g.from, g.waiting, g.delivered = now, waiting, 0
}

func (l *link) markThin(now time.Duration, carried float64, delayed bool) {
	p := l.paths.current
	l.gauge.foundThinAt = now
	p.delayed = delayed && (p.delayed || !p.thin)
	l.control.capacity = min(l.control.capacity, max(l.control.total, carried))
	if carried = max(carried, leastCarried); p.thin {
		p.carried += (carried - p.carried) / 4
		return
	}
	l.e.cfg.Log.Warn("a path cannot carry the feed", "peer", l.peer.id, "addr", p.addr, "kbit_per_s", int(carried*8/1000))
	if now-p.trialAt > longestTrialGap {
		p.firstGap = 0
	}
	p.firstGap = min(max(2*p.firstGap, trialGap), longestTrialGap)
	p.trialAt = now + p.firstGap
	l.setThin(now, p, carried)
}

func (l *link) setThin(now time.Duration, p *path, carried float64) {
	p.thin, p.carried, p.pingAt, l.paths.due = carried > 0, carried, now, 0 // a ping tells the peer
	l.e.thinChanges++
}

// ThinChanges differs whenever some link's Info.Thin or LeftThin may have changed.
func (e *Endpoint) ThinChanges() uint64 { return e.thinChanges }

// stepTrial returns when it is next due. A link's beats are often enough to begin one.
func (l *link) stepTrial(now time.Duration) time.Duration {
	t := &l.trial
	if l.e.thinChanges == 0 { // no path has ever been thin
		return never
	}
	if t.path == nil {
		p := find(l.paths.all, func(p *path) bool { return p.thin && now >= p.trialAt && p.answers > 0 })
		if p == nil {
			return never
		}
		*t = trial{path: p, began: now, tickAt: now - trialTick, least: never}
	}
	rate := trialMargin * max(l.e.feed.packed(), l.gauge.peerFeed)
	if t.path != l.paths.current { // the feed may be low only because the path in use is thin too
		rate = max(rate, trialMargin*l.paths.current.width())
	} else if busy := l.gauge.use != Unneeded || l.crowded() || l.out[Backlog].unsent() > 0; busy {
		if passed := l.control.capacity > rate*trialMargin && !l.gauge.lossy(); passed || !l.mayFill(now) { // its own traffic has shown what it carries
			if l.endTrial(now, passed); l.gauge.use == Needed { // that has cost nothing
				l.paths.current.trialAt = now + trialGap/4
			}
			return never
		}
	}
	if end := t.began + trialLength; now >= end {
		if end += t.path.rtt*5/4 + 2*trialQueue + 2*l.control.inPeer; now < end {
			return end
		}
		l.endTrial(now, float64(t.arrived) >= trialShare*float64(t.sent))
		return never
	}
	if now >= t.tickAt+trialTick {
		t.credit += rate * (now - t.tickAt).Seconds()
		for t.tickAt = now; t.credit > float64(l.packetSize()); {
			l.sendTrial(now, false)
		}
		if t.credit > 0 {
			l.sendTrial(now, true)
		}
	}
	return t.tickAt + trialTick
}

// mayFill reports whether a busy path needs filler to show what it carries. The traffic of a site that has left the feed
// may never show that, as when one of the two nodes is the limit. The end that has stopped the feed tries first.
func (l *link) mayFill(now time.Duration) bool {
	g := &l.gauge
	return g.use == Needed && now >= g.foundThinAt+trialGap/2 && (g.paused || l.paths.current.peerCarried == 0)
}

// sendTrial sends a packet of filler, or a small one that asks how many have come.
func (l *link) sendTrial(now time.Duration, asks bool) {
	t := &l.trial
	b := wire.AppendInt(append(l.begin(), frameTrial), int64(t.began))
	if b = wire.AppendBool(b, asks); asks {
		b = wire.AppendInt(b, int64(now))
	} else {
		b = padded(b, l.packetSize())
	}
	t.sent++
	l.emit(now, t.path.addr, b, sent{filler: true})
}

func (l *link) endTrial(now time.Duration, passed bool) {
	p := l.trial.path
	l.trial.path, p.trialAt = nil, now+trialGap+8*p.rtt
	if p.passedOnce = passed && p.fades && !p.passedOnce; p.passedOnce {
		p.trialAt = now + trialLength
	} else if passed {
		p.fades = false
		l.e.cfg.Log.Info("a path can carry the feed again", "peer", l.peer.id, "addr", p.addr)
		if l.setThin(now, p, 0); p == l.paths.current && l.trial.sent > 0 { // its overflows are out of date
			l.relearn(now)
		}
	}
}

// A tally counts the packets of the peer's latest trial.
type tally struct {
	began int64
	count uint64
}

func (l *link) onTrial(now time.Duration, from netip.AddrPort, r *wire.Reader) {
	if began := r.Int(); began != l.tally.began {
		l.tally = tally{began: began}
	}
	if l.tally.count++; r.Bool() {
		b := wire.AppendInt(wire.AppendInt(append(l.begin(), frameTried), l.tally.began), int64(now-l.e.waited)-r.Int())
		l.emitSignal(now, from, wire.AppendUint(b, l.tally.count))
	}
}

func (l *link) onTried(now time.Duration, r *wire.Reader) {
	t := &l.trial
	began, way, count := time.Duration(r.Int()), time.Duration(r.Int()), r.Uint()
	if t.path == nil || began != t.began {
		return
	}
	t.arrived, t.least = max(t.arrived, count), min(t.least, way)
	if t.queued++; way-t.least <= t.path.rtt/8+trialQueue {
		t.queued = 0
	} else if t.queued == 4 { // before it overflows for long
		l.endTrial(now, false)
	}
}
