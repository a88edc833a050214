package link

import (
	"cmp"
	"time"
)

// maxFlight is the most packets whose fate may be unknown.
const maxFlight = 1 << 15

type fate uint8

const (
	flying    fate = iota
	delivered      // acked
	missed         // seen to be lost
	untold         // on another path, or out of the acks' reach: says nothing about this path
)

// A sent is the record of one packet.
type sent struct {
	at      time.Duration
	symbol  uint64 // 0 if no repair covers it
	spans   [4]span
	salt    uint32
	ahead   uint32 // the link's bytes in flight when it left
	count   uint8  // of spans, which are resent if the packet is lost
	size    uint16 // as charged to its lane; 0 if it was not paced
	length  uint16 // sealed
	held    stamp  // from at until it left
	filler  bool   // it tries the path, so its loss is none of the link's
	repeat  bool   // see insist.go; it takes no room in the window
	backlog bool
	haste   haste
	fate    fate
}

func (p *sent) leftAt() time.Duration { return p.at + time.Duration(p.held)*stampUnit }

// flight holds the packets from the oldest of unknown fate to the newest.
type flight struct {
	packets   queue[sent]
	first     uint64 // the number of packets.at(0)
	lastAcked uint64 // the greatest acked on the current path
	passed    uint64 // the greatest that an ack has reached
	doubts    int    // tail probes since the last ack
	doubtedAt time.Duration
}

func (f *flight) next() uint64 { return f.first + uint64(f.packets.len()) }

// has reports whether a packet with this salt may still be on its way.
func (f *flight) has(salt uint32) bool {
	for i := range f.packets.len() {
		if f.packets.at(i).salt == salt {
			return true
		}
	}
	return false
}

// onAck settles the fates that an ack tells of.
func (l *link) onAck(now time.Duration, a ack) {
	f := &l.flight
	if a.waited+l.e.waited > busyEnd {
		l.settle(now)
		l.gauge.forgetCalm()
		l.gauge.busyAt, l.gauge.calmFrom = now, now
	}
	progress, newestAt := false, time.Duration(0)
	for n := f.first; n <= a.largest; n++ {
		p := f.packets.at(int(n - f.first))
		if p.fate == flying && n > f.passed {
			f.passed = n
			l.control.meter.pass(p, a.has(n))
		}
		switch {
		case p.fate != flying:
		case a.has(n):
			l.resolve(p, delivered)
			progress, newestAt, f.lastAcked = true, p.at, max(f.lastAcked, n)
			if n == a.largest {
				l.measure(now, p, a)
			}
		case n >= a.settled:
		case a.covers(n):
			l.resolve(p, missed)
		default:
			l.resolve(p, untold)
		}
	}
	l.sweepFlight()
	if progress {
		f.doubts = 0
		l.reached(newestAt)
	}
	// Beats can cross, so an ack with no news still counts if the peer heard us lately.
	if progress || a.largest == f.lastAcked && a.delay < l.quietAfter() {
		// A late ack that came by another path must not end a search of this one.
		l.heard(now, l.watch.rounds == 0 || newestAt >= l.watch.searchAt)
	}
}

// measure takes the newest packet of an ack. Pacing leaves out the time that it spent in either node, so a short stall spoils nothing.
func (l *link) measure(now time.Duration, p *sent, a ack) {
	trip := now - p.at - a.delay
	if trip < 0 {
		return
	}
	bare := trip - (p.leftAt() - p.at) - a.waited - l.e.waited
	if p.at >= l.rtt.trustFrom {
		if l.rtt.add(now, trip); bare > 0 { // a step of the wall clock can spoil the times in sockets
			l.rtt.bare.add(now, bare)
		}
		l.watch.lag.add(now, trip-l.rtt.least()*5/4)
	}
	if p.at >= l.rtt.frozeAt {
		calm := l.control.sample(now, p, bare, a.arrived, &l.rtt)
		if l.control.last.sentAt >= l.gauge.calmFrom {
			l.gauge.addCalm(calm)
		}
	}
	l.control.noteNodes(now, p.leftAt()-p.at+l.e.waited, a.waited, &l.rtt)
}

func (l *link) resolve(p *sent, fate fate) {
	// A loss in a break says nothing of the path's capacity or noise.
	if p.fate = fate; fate == missed && (p.filler || p.at < l.watch.breaks[2]) {
		p.fate = untold
	}
	l.sizing.note(p)
	l.control.resolved(p)
	l.encoder.forget(p.symbol)
	if fate == delivered {
		l.gauge.delivered += int(p.size)
	} else {
		l.resend(p)
	}
}

// resend queues a packet's data again. The new packet answers for it from now on.
func (l *link) resend(p *sent) {
	for _, s := range p.spans[:p.count] {
		l.out[s.class].lost.push(resend{span: s})
	}
	p.count = 0
}

func (l *link) sweepFlight() {
	f := &l.flight
	for ; f.packets.len() > 0 && f.packets.at(0).fate != flying; f.first++ {
		if p := f.packets.pop(); p.fate != untold {
			l.loss.add(p.fate == missed)
		}
	}
}

// abandonFlight resends everything that was on its way over a path now left.
func (l *link) abandonFlight() {
	for i := range l.flight.packets.len() {
		if p := l.flight.packets.at(i); p.fate == flying {
			l.resolve(p, untold)
		}
	}
	l.sweepFlight()
	l.flight.doubts, l.flight.lastAcked = 0, 0
}

// doubted returns the oldest packet with data in flight, and when its ack is overdue.
func (l *link) doubted() (*sent, time.Duration) {
	f := &l.flight
	var oldest *sent
	due := never
	for i := range f.packets.len() {
		p := f.packets.at(i)
		if p.fate != flying || p.count == 0 {
			continue
		}
		oldest = cmp.Or(oldest, p)
		due = min(due, max(p.at, f.doubtedAt)+l.ackTimeout(p)<<min(f.doubts/2, 3))
		if p.haste != lazy { // a question behind lazy packets is due before them
			break
		}
	}
	return oldest, due
}

// probeTail resends a packet whose ack is overdue. The last packets of a burst
// leave no hole when they are lost; the resend makes one for all of them.
func (l *link) probeTail(now time.Duration) {
	p, at := l.doubted()
	if now < at {
		return
	}
	l.resend(p)
	l.control.lane(p.backlog).probing = true
	l.flight.doubtedAt = now
	if l.flight.doubts++; l.flight.doubts == 2 {
		l.suspect(now)
	}
}
