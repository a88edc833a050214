package link

import "time"

// The first signs that a peer is going, and that one is coming. With them the
// view looks for another way while a link's timeout still runs.

// A break is a gap of leastBreak in both directions at once, with packets lost in each.
// A slow peer loses none, and a full queue loses them in one direction only.
const (
	leastBreak = 150 * time.Millisecond
	gapPackets = 4
	// No queue explains a gap this long, so it needs no word of the other direction.
	longGap = time.Second
)

type gaps struct {
	inAt, outAt time.Duration // when the last of each direction showed, or 0 once it has made a break
	peers       byte          // its count of those on the way out
}

// noteGapIn comes before a packet's arrival is recorded.
func (l *link) noteGapIn(now time.Duration, number uint64) {
	a := &l.arrivals
	listened := a.largestAt > l.rtt.trustFrom // or else this node's own socket may have dropped them
	if a.largest > 0 && number > a.largest+gapPackets && now-a.largestAt >= leastBreak && listened {
		l.watch.gaps.inAt = now
		if a.gaps++; now-a.largestAt >= longGap {
			l.watch.gaps.outAt = now
		}
		l.matchGaps(now)
	}
}

// noteGapOut takes the peer's count of the gaps that it has seen. Every ack has that, since the first after a break is often lost.
func (l *link) noteGapOut(now time.Duration, count byte) {
	if g := &l.watch.gaps; int8(count-g.peers) > 0 {
		g.peers, g.outAt = count, now
		l.matchGaps(now)
	}
}

func (l *link) matchGaps(now time.Duration) {
	w := &l.watch
	within := l.rtt.least() + 2*leastBreak
	swapped := l.paths.movedAt > 0 && now-l.paths.movedAt < within // that gap was the old path's
	if first := min(w.gaps.inAt, w.gaps.outAt); first > 0 && now-first < within && !swapped {
		w.breaks, w.gaps.inAt, w.gaps.outAt = [3]time.Duration{w.breaks[1], w.breaks[2], now}, 0, 0
	}
}

// ProbedAt is when a peer last asked for its lost link back, or 0. That comes half a round trip before any answer of its.
func (e *Endpoint) ProbedAt(peer string) time.Duration {
	if s := e.sequelWith[peer]; s != nil {
		return s.probedAt
	}
	return 0
}

// Shaking reports whether a handshake is under way with a peer that counts, and the longest round trip of any. A seed has no name.
func (e *Endpoint) Shaking(now time.Duration, counts func(peer string) bool) (roundTrip time.Duration, ok bool) {
	for _, a := range e.attempts {
		if counts(a.probe.peer) {
			roundTrip, ok = max(roundTrip, min(a.rtt, a.awake)), true
		}
	}
	for _, w := range e.pending {
		// Its dialler may have resumed the link instead, on a quicker offer.
		if now-w.began < patience(w.rtt) && e.byPeer[w.peer.id] == nil && counts(w.peer.id) {
			roundTrip, ok = max(roundTrip, w.rtt), true
		}
	}
	return roundTrip, ok
}

// Quiet lists the peers in other sites that, at the last Step, had left half a
// search unanswered on every path. It is valid until the next Step.
func (e *Endpoint) Quiet() []string { return e.quiet }

func (l *link) quiet(now time.Duration) bool {
	w := &l.watch
	if w.rounds < failOverRounds || !w.far || w.elsewhereAt > w.searchAt {
		return false
	}
	// A peer that is still heard is most likely slow, so it gets the whole search.
	return now-w.searchAt > l.answerTime()+searchTime/4 && (w.heardAt < w.searchAt || w.rounds >= searchRounds)
}
