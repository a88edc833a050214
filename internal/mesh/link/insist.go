package link

import (
	"slices"
	"time"
)

// A resend follows the news of its loss by one round trip, and a full window waits for acks. On a path that keeps dropping out,
// either can put all that a link sends into the next drop-out, for ever. So around a break a link waits for no ack. It spends
// its spare pace on repeating what the peer may lack, and a meeting of any length then carries data from its first moment.
const (
	// insistEvery is the least time between two repeats of the same bytes.
	insistEvery = 50 * time.Millisecond
	// insistFor is how long after a break another is expected.
	insistFor = 5 * time.Second
)

type insistence struct {
	at time.Duration // when the next repeat may begin
	// What is left of each live stream's present repeat.
	from, to [Backlog]uint64
	// What each live stream had sent at markedAt, and whether what it had sent at the mark before is late.
	markedAt time.Duration
	marks    [Backlog]uint64
	late     [Backlog]bool
}

// breaking reports whether the path seems to be down, or has been lately.
func (l *link) breaking(now time.Duration) bool {
	w := &l.watch
	last := max(w.breaks[2], w.returnedAt)
	return (last > 0 && now-last < insistFor || w.far && w.rounds > 2 && w.lastHeard() < w.searchAt) && !l.cramped(now)
}

// insist returns when it is next due.
func (l *link) insist(now time.Duration) time.Duration {
	n, lane := &l.insistence, &l.control.live
	if !l.breaking(now) {
		n.to = [Backlog]uint64{}
		return never
	}
	if now-n.markedAt > l.rtt.ackTimeout() {
		n.markedAt = now
		for class := range Backlog {
			n.late[class], n.marks[class] = l.out[class].floor < n.marks[class], l.out[class].sent
		}
	}
	if now >= n.at {
		n.at = now + insistEvery
		for class := range Backlog {
			if s := &l.out[class]; !l.repeating(class) && (l.watch.rounds > 1 || n.late[class] && s.unsent() == 0) {
				n.from[class], n.to[class] = s.floor, min(s.sent, s.floor+uint64(lane.window))
			}
		}
	}
	for lane.refill(now); lane.tokens > 0 && l.flight.packets.len() < maxFlight; {
		if !l.repeat(now) {
			return n.at
		}
	}
	return now + max(seconds(-lane.tokens/lane.rate), paceQuantum)
}

func (l *link) repeating(class Class) bool {
	return max(l.insistence.from[class], l.out[class].floor) < l.insistence.to[class]
}

// repeat sends the next packet of the present repeats, if there is one. Its loss needs no resend.
func (l *link) repeat(now time.Duration) bool {
	n := &l.insistence
	if !slices.ContainsFunc(l.turns(false), l.repeating) {
		return false
	}
	b := l.appendAck(l.begin(), now)
	for _, class := range l.turns(false) {
		if room := l.frameRoom() - len(b) - streamHeader; l.repeating(class) && room > 0 {
			from := max(n.from[class], l.out[class].floor)
			part := span{from, uint16(min(int(n.to[class]-from), room)), class}
			b, n.from[class] = l.out[class].appendFrame(b, part), part.end()
		}
	}
	l.turn++
	l.emit(now, l.paths.current.addr, b, sent{size: wireSize(b), repeat: true})
	return true
}
