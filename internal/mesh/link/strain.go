package link

import (
	"slices"
	"time"
)

// Telling a slow peer from a dead one. A false drop makes adverts, probes and
// handshakes, so under overload it would cause more. A link therefore waits
// longer, and searches more slowly, after any sign of delay: a late round trip,
// a late step of this node, or a drop that proved false. It waits less when the
// peer's own neighbours have given it up.
const (
	// Lag beyond usualLag earns lagFactor times as much grace, up to maxGrace.
	usualLag   = 30 * time.Millisecond
	lagFactor  = 4
	maxGrace   = 1500 * time.Millisecond
	longestLag = time.Second
	// patientGrace needs no such sign; see SetPatient. If such peers have been late manyLate times in peakMemory,
	// they most likely share a load, and all get sharedGrace. Late answers prove that, and earn more, up to longestGrace.
	patientGrace, sharedGrace = 750 * time.Millisecond, 2500 * time.Millisecond
	longestGrace              = 8 * time.Second
	manyLate                  = 3
	// oneWayGrace is how much longer a link lasts whose peer is heard, but acks nothing.
	oneWayGrace = 2 * time.Second
	// muteAfter is how long past a round trip a link sends messages that nothing acks.
	muteAfter = time.Second

	// A doubted link is searched in doubtedSearch, and drops after doubtedTimeout of silence.
	doubtedSearch  = 48 * time.Millisecond
	doubtedTimeout = 250 * time.Millisecond
	doubtedGrace   = 100 * time.Millisecond

	// Pings that have queued up get only pongBurst answers in each pongPeriod.
	pongBurst, pongPeriod = 4, 2 * time.Millisecond

	maxSilenced = 64
)

// A silenced is a peer whose link dropped for silence.
type silenced struct {
	identity
	at time.Duration
}

// grace is the time that recent delays add to the link's timeout.
func (l *link) grace(now time.Duration) time.Duration {
	grace := min(lagFactor*max(max(l.watch.lag.get(now), l.e.lag.get(now))-usualLag, 0), maxGrace)
	switch first := l.e.lateAt[0]; {
	case l.watch.doubted(): // the witness has given its own, and one slow node must not keep a dead host in view
		return min(grace, doubtedGrace)
	case !l.watch.patient:
		return grace
	case first > 0 && now-first < peakMemory:
		return min(max(sharedGrace, lagFactor*l.e.lateAnswers.get(now)), longestGrace)
	}
	// Answers that take seconds can outlast the memory of when they fell late. The next may be later still.
	return max(grace, patientGrace, min(2*l.e.lateAnswers.get(now), longestGrace))
}

// noteLate takes a link whose peer has left half a search unanswered.
func (l *link) noteLate(now time.Duration) {
	if at := &l.e.lateAt; l.watch.patient {
		copy(at[:], at[1:])
		at[manyLate-1] = now
	}
}

// muted reports whether messages wait until the search is answered. Grace keeps
// a link for a slow peer, and must not keep records flowing over a one-way cut.
// The first round alone proves nothing: it follows any lost beat.
func (l *link) muted(now time.Duration) bool {
	return l.watch.rounds > 1 && now-l.watch.confirmedAt > muteAfter+l.rtt.least()
}

// noteSilence remembers a drop, and checks the idle links that may share its cause.
func (e *Endpoint) noteSilence(now time.Duration, dropped *link) {
	if len(e.silenced) == maxSilenced {
		e.silenced = slices.Delete(e.silenced, 0, 1)
	}
	e.silenced = append(e.silenced, silenced{dropped.peer.identity, now})
	for _, l := range e.links {
		if l.watch.minor && now-l.watch.confirmedAt > dropped.timeout(now) {
			l.suspect(now)
			l.stir()
		}
	}
}

// wronged is the lag to assume of a process that is back so soon after a drop
// that it was only slow.
func (e *Endpoint) wronged(now time.Duration, peer identity) time.Duration {
	if slices.ContainsFunc(e.silenced, func(s silenced) bool { return s.identity == peer && now-s.at < longestLag }) {
		return 2 * fastBeat
	}
	return 0
}

// Doubt says that a close neighbour of the peer has lost it. The link asks at
// once, and drops early unless the peer is heard.
func (e *Endpoint) Doubt(now time.Duration, peer string) {
	if l := e.byPeer[peer]; l != nil && !l.watch.doubted() {
		l.stir()
		l.watch.doubtedAt, l.watch.roundAt = now, now
		l.watch.verdictAt = max(l.watch.verdictAt, now+l.answerTime())
	}
}

// PeerBusy keeps a link through silence until a time, since its peer has warned of some.
func (e *Endpoint) PeerBusy(peer string, until time.Duration) {
	if l := e.linkTo(peer); l != nil {
		l.watch.busyUntil = until
	}
}

func (w *watch) doubted() bool { return w.doubtedAt > w.lastHeard() }

func (l *link) mayPong(now time.Duration) bool {
	w, period := &l.watch, pongPeriod
	if n := &l.control.live; float64(n.inFlight) > n.window/2 { // the peer's acks may only be queued behind that, so pongs get a tenth of the rate
		period = max(period, seconds(10*pongBurst*100/n.rate))
	}
	if now-w.pongsAt >= min(period, slowBeat) {
		w.pongs, w.pongsAt = 0, now
	}
	w.pongs++
	return w.pongs <= pongBurst
}
