package link

import (
	"math"
	"time"

	"atoll/internal/data/timers"
)

// Failure detection. Each end sends something at every beat. When its packets
// stop being acked, it searches: rounds of pings, more in each round, on every
// path. So an idle link is cheap, yet dozens of packets must be lost in a row
// before it drops.
const (
	fastBeat, slowBeat = 100 * time.Millisecond, 500 * time.Millisecond
	minorBeat          = time.Second
	searchTime         = 160 * time.Millisecond
	searchRounds       = 16
	// Past searchWidth paths, those that have never answered take turns in the rounds.
	searchWidth = 40
	// failOverRounds must go unanswered before the current path is left.
	failOverRounds = 8
	// falseDrop is the accepted chance that a burst of loss swallows a whole search.
	falseDrop = 1e-12
	// A silence that the link survived lengthens its timeout for scareMemory.
	scareMemory = 20 * time.Second
)

type watch struct {
	far, minor     bool
	patient        bool
	asks, peerAsks bool // see sparing.go
	upAt           time.Duration
	heardAt        time.Duration // the last packet on the current path, which may work only one way
	elsewhereAt    time.Duration // the last on another, whose answer may still be on its way
	confirmedAt    time.Duration // the last proof that some path works both ways
	reachedAt      time.Duration // when the newest packet that the peer has acked or answered was sent
	rounds         int           // of the search; 0 if there is none
	roundAt        time.Duration // the next round
	searchAt       time.Duration // when the search began
	verdictAt      time.Duration // when the last needed round has had time to be answered

	// This node's last stall ended at wokeAt, and the last packet before it came at heardBeforeStall.
	wokeAt, heardBeforeStall time.Duration
	// The stall before that ended at wokeBefore. The last packet that waited out neither came at heardRunning.
	wokeBefore, heardRunning time.Duration

	scare, scareAt time.Duration // the longest recent silence, and when it ended

	returnedAt time.Duration    // when the link came up, if that was soon after the last one fell silent
	breaks     [3]time.Duration // see Info
	gaps       gaps

	lag       peak          // of round trips, beyond the path's own
	busyUntil time.Duration // see PeerBusy
	doubtedAt time.Duration // see Doubt; 0 once the peer has been heard since
	pongs     int           // sent since pongsAt
	pongsAt   time.Duration

	echoed     time.Duration // when the newest answered ping was sent
	rival      uint64        // the boot of another process with the peer's ID
	rivalSince time.Duration // 0 if there is none
}

func (w *watch) lastHeard() time.Duration { return max(w.heardAt, w.elsewhereAt) }

func (l *link) busyBeat() time.Duration {
	if l.watch.spares() {
		return slowBeat
	}
	return min(max(l.rtt.least()/2, fastBeat), slowBeat)
}

func (l *link) beat() time.Duration {
	if l.watch.minor {
		return minorBeat
	}
	return l.busyBeat()
}

func (l *link) beatAt() time.Duration { return l.e.onGrid(l.sentAt + l.beat()) }

// quietAfter is the longest gap between acks on a path that loses nothing.
func (l *link) quietAfter() time.Duration { return l.beat()*9/8 + 2*l.rtt.spread }

// searchSpan is the time over which the needed rounds are spread.
func (l *link) searchSpan() time.Duration {
	bursty := l.loss.rate() / (1 - l.loss.persistence())
	return time.Duration(float64(searchTime)*(1+min(2*bursty, 1))) + l.rtt.smooth
}

func (l *link) answerTime() time.Duration { return l.rtt.smooth + 2*l.rtt.spread }

// timeout is the silence after which the link drops.
func (l *link) timeout(now time.Duration) time.Duration {
	t := l.busyBeat()*9/8 + 2*l.rtt.spread + l.searchSpan() + l.answerTime()
	switch farTimeout := l.e.longestTrip.FarTimeout(); {
	case l.watch.spares():
		t = max(t, farTimeout+slowBeat-fastBeat)
	case t < farTimeout && l.watch.far && l.paths.best((*path).mayBeLong) != nil:
		t = farTimeout
	case t < timers.SwapTimeout && (l.watch.far || l.paths.best(func(p *path) bool { return p.answeredAt > 0 }) != nil):
		t = timers.SwapTimeout
	}
	return min(max(t, l.watch.scare*3/2), 2*t) + l.grace(now)
}

// heard notes proof that a path works both ways, and whether it is the current one.
func (l *link) heard(now time.Duration, current bool) {
	w := &l.watch
	if silence := now - w.confirmedAt - (l.beat() - l.busyBeat()); silence > w.scare || now-w.scareAt > scareMemory {
		w.scare, w.scareAt = silence, now
	}
	if w.patient && w.rounds > 0 {
		l.e.lateAnswers.add(now, now-w.searchAt)
	}
	w.confirmedAt, w.doubtedAt = now, 0
	if current {
		w.rounds, w.roundAt = 0, now+l.quietAfter()
	}
}

// reached notes that the peer got a packet that was sent at a time.
func (l *link) reached(at time.Duration) {
	w := &l.watch
	w.reachedAt = max(w.reachedAt, at)
	if at < w.wokeAt { // a peer that was silent may have run only while this node did not
		at = min(at, w.heardBeforeStall)
	}
	if l.e.now-l.e.waited < w.wokeBefore {
		at = min(at, w.heardRunning)
	}
	l.e.reachedAt = max(l.e.reachedAt, at)
}

// ReachedAt is when this node sent the newest packet that any peer is known to have got.
// An answer that has waited out a stall of this node counts only up to when that peer was last heard before it.
func (e *Endpoint) ReachedAt() time.Duration { return e.reachedAt }

// suspect starts a search early.
func (l *link) suspect(now time.Duration) {
	if l.watch.rounds == 0 {
		l.watch.roundAt = now
	}
}

// excuse discounts a gap in which this node was not listening. The search that
// follows also finds out at once whether the peer has given up.
func (l *link) excuse(now, gap time.Duration) {
	w := &l.watch
	if a := &l.arrivals; a.largestAt-a.waited >= w.wokeAt { // or else it waited out the stall before
		w.heardRunning = a.largestAt
	}
	w.wokeBefore, w.wokeAt, w.heardBeforeStall = w.wokeAt, now, l.arrivals.largestAt
	// A starved node is hardly ever running, and would keep a dead host in every view. Its whole search still has to go unanswered.
	if !w.doubted() || gap >= longestLag {
		w.confirmedAt, w.verdictAt = min(w.confirmedAt+gap, now), w.verdictAt+gap
	}
	if !w.doubted() {
		w.heardAt = min(w.heardAt+gap, now)
	}
	l.rtt.trustFrom, l.flight.doubtedAt = now, now
	if gap > busyEnd {
		l.settle(now)
		l.gauge.calm, l.rtt.frozeAt = fates{}, now
	}
	if gap > l.busyBeat() {
		l.suspect(now)
	}
	l.stir()
}

// deadline is when the link drops. However late, the search must be complete.
// A peer that is still heard is most likely slow, or has a longer path now. If it is deaf, it drops the link itself.
func (l *link) deadline(now time.Duration) time.Duration {
	w := &l.watch
	if w.rounds < searchRounds {
		return never
	}
	timeout := l.timeout(now)
	if w.doubted() {
		timeout = min(timeout, doubtedTimeout+l.grace(now))
	}
	return max(min(w.lastHeard(), w.confirmedAt+oneWayGrace)+timeout, w.confirmedAt+timeout, w.verdictAt, w.busyUntil, l.ridesUntil())
}

func (l *link) silent(now time.Duration) bool { return now >= l.deadline(now) }

func (l *link) stepWatch(now time.Duration) time.Duration {
	if now >= l.watch.roundAt {
		l.search(now)
		l.failOver(now)
	}
	return min(l.watch.roundAt, l.deadline(now))
}

// search sends one round of pings. Most searches follow one lost beat and end
// with the first round, so the other paths join in only later.
func (l *link) search(now time.Duration) {
	w := &l.watch
	if w.rounds == 0 {
		w.searchAt = now
	}
	// The rounds of a search add up to about the pings needed for falseDrop.
	needed := min(math.Log(falseDrop)/math.Log(max(l.loss.persistence(), 0.5)+l.loss.rate()/4), 128)
	current, others := 1+int(needed)*w.rounds/(searchRounds*searchRounds/2+searchRounds), 0
	span := l.searchSpan()
	if w.doubted() {
		span = doubtedSearch
	}
	gap := (span + l.grace(now)) / searchRounds
	switch {
	case w.rounds >= searchRounds:
		current, others, gap = 2, 2, 2*gap
	case w.rounds >= 2 && w.rounds%2 == 0:
		others = 1
	}
	if w.heardAt > w.searchAt && now-w.heardAt < l.busyBeat() {
		current = 1 // more would only lengthen its queue
	}
	if w.spares() {
		if current = min(current, 2); w.rounds == 0 && !w.doubted() {
			gap = min(l.answerTime(), searchTime)
		}
	}
	if l.cramped(now) {
		current, gap = 1, max(gap, fastBeat)
		if now-w.heardAt < slowBeat && w.rounds%4 != 0 {
			current = 0
		}
	}
	turns := 1 + len(l.paths.all)/searchWidth
	for i, p := range l.paths.all {
		copies := others
		if p == l.paths.current {
			copies = current
		} else if p.answeredAt == 0 && (i+w.rounds/2)%turns != 0 {
			copies = 0
		}
		for range copies {
			l.ping(now, p)
		}
	}
	if w.rounds++; w.rounds == searchRounds {
		w.verdictAt = now + l.answerTime()
	} else if w.rounds == failOverRounds {
		l.noteLate(now)
	}
	w.roundAt = now + gap
}

// failOver leaves a path that has stayed quiet for one that answered the search.
// It need not wait for that if the peer has moved its own traffic to one that answers.
func (l *link) failOver(now time.Duration) {
	w, ps := &l.watch, &l.paths
	if w.rounds == 0 && l.flight.doubts == 0 {
		return
	}
	searched := w.rounds >= failOverRounds && now-w.searchAt >= l.searchSpan()*failOverRounds/searchRounds+l.answerTime()
	to := ps.best(func(p *path) bool {
		// Over crossed one-way paths nothing is heard on the current one, so any old answer would do.
		return searched && p.answeredAt > w.searchAt || p.misses == 0 && !p.shunned() && min(p.usedAt, p.answeredAt) > w.heardAt+l.quietAfter()
	})
	if to == nil {
		return
	}
	old := ps.current
	if old.failures++; now-ps.movedAt > time.Minute {
		old.failures = 1
	}
	old.answers, old.pingAt, ps.due = 0, now, 0
	l.move(now, to)
}

// outlives reports whether the peer has answered since a rival process with its
// ID first called. If not, it asks the peer.
func (l *link) outlives(now time.Duration, rival uint64) bool {
	w := &l.watch
	if w.rivalSince == 0 || w.rival != rival {
		w.rival, w.rivalSince = rival, now
	} else if w.echoed >= w.rivalSince {
		w.rivalSince = 0
		return true
	}
	l.ping(now, l.paths.current)
	l.stir()
	return false
}
