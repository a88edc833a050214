package link

import "time"

// A link that drops loses its streams, and the next one needs several round trips to take them up. The meetings of a
// flapping path may be too short for that. So a link between sites that has just come back outlives further short breaks.
const (
	// rideFor is how long after its return, or after its last break, a link expects another.
	rideFor = 3 * time.Second
	// rideSilence is that of a real split.
	rideSilence = 2100 * time.Millisecond
)

// noteBreak takes a link that has dropped. If it was silent, its peer may have been the first to give it up.
func (e *Endpoint) noteBreak(now time.Duration, l *link) {
	if s := e.sequelWith[l.peer.id]; s != nil && now-l.watch.confirmedAt > leastBreak {
		s.brokeAt = l.watch.confirmedAt
	}
}

// noteReturn takes a new link, while the last one's sequel is still kept.
func (e *Endpoint) noteReturn(now time.Duration, l *link) {
	if s := e.sequelWith[l.peer.id]; s != nil && s.brokeAt > 0 && s.peer.identity == l.peer.identity && now-l.rtt.least()-s.brokeAt < rideSilence {
		l.watch.returnedAt = now
	}
}

// ridesUntil is the soonest that such a link drops, or 0 for any other. A peer that its own neighbours have lost is not waited for.
func (l *link) ridesUntil() time.Duration {
	w := &l.watch
	if !w.far || w.returnedAt == 0 || w.doubted() || w.confirmedAt-max(w.returnedAt, w.breaks[2]) > rideFor {
		return 0
	}
	return w.confirmedAt + rideSilence
}

// PeerFroze notes that the silence before a link was its peer's, and not the path's.
func (e *Endpoint) PeerFroze(peer string) {
	if l := e.linkTo(peer); l != nil {
		l.watch.returnedAt = 0
	}
}
