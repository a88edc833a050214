package link

import (
	"net/netip"
	"time"

	"atoll/internal/data/wire"
)

const (
	// symbolMargin leaves room in a packet for a repair of its symbol, under the longest header.
	symbolMargin = sealSize + (prefixSize + 4 + 7) + repairHeader
	maxSymbol    = MaxPacket - symbolMargin
	ipHeaders    = 20 + 8 // IPv4 and UDP
	// streamHeader bounds a stream frame, apart from its data.
	streamHeader = 1 + 8 + 2
	// A handshake that took longer than a satellite hop most likely spanned a pause.
	longestHandshake = 800 * time.Millisecond
)

// A link is one session with one peer.
type link struct {
	e       *Endpoint
	peer    peer
	session *session

	out [classes]outStream
	in  [classes]inStream

	arrivals   arrivals
	flight     flight
	rtt        roundTrip
	loss       lossMeter
	control    congestion
	encoder    encoder
	decoder    *decoder // nil until the peer sends a symbol or a repair
	paths      paths
	watch      watch
	insistence insistence
	sizing     sizing
	gauge      gauge
	trial      trial
	tally      tally
	rekeying   rekeying

	sentAt     time.Duration // the last packet on the current path
	dataAt     time.Duration // the last packet with live data
	talkUntil  time.Duration // see talkTime
	asking     bool          // the next live packet is a question
	sendBy     time.Duration // for all its unsent live data; see SendBy
	place      int           // among the endpoint's links
	turn       uint8         // see turns
	resumed    bool          // by this end, with no handshake
	overflowed bool
	dropped    bool
}

func newLink(e *Endpoint, now time.Duration, peer peer, s *session, addr netip.AddrPort, rtt time.Duration) *link {
	rtt = min(rtt, longestHandshake)
	l := &link{
		e: e, peer: peer, session: s, sentAt: now,
		arrivals: arrivals{ackAt: never, reorder: rtt / 4},
		flight:   flight{first: 1},
		rtt:      newRoundTrip(now, rtt),
		encoder:  encoder{first: 1, end: 1},
		watch:    watch{confirmedAt: now, heardAt: now, upAt: now},
	}
	// A link that returns to a full path would take its queue for part of the path, and so crowd out the others.
	if last := e.lastAt[peer.id]; last.Addr == addr && now-last.leftAt < leastPeriod && rtt < last.RTT+longestQueue {
		l.rtt.low.add(now, last.RTT)
	}
	if l.rtt.long() {
		l.loss = presumedLoss
	}
	l.control = newCongestion(now, e.feed.firstRate(&l.rtt), &l.rtt)
	l.settle(now)
	l.watch.lag.add(now, e.wronged(now, peer.identity))
	l.paths.current = l.paths.add(addr)
	l.paths.current.rtt = rtt
	// The peer's link comes up with the first packet to arrive, so insist on an answer.
	l.watch.roundAt = now + l.rtt.ackTimeout()
	return l
}

// step sends all that is due, and returns when it should next run.
func (l *link) step(now time.Duration) time.Duration {
	if l.overflowed {
		return now
	}
	l.probeTail(now)
	l.stepGauge(now)
	l.stepSparing(now)
	l.stepRekey(now)
	next := min(l.arrivals.settle(now), l.stepWatch(now), l.stepPaths(now), l.stepSize(now))
	if now >= l.arrivals.ackAt { // a packet is going anyway
		l.sendBy = 0
	}
	next = min(next, l.drain(now, false), l.insist(now), l.drain(now, true), l.stepTrial(now))
	if now >= l.beatAt() {
		// Now and then every floor is told, in case the acks that told it were all lost.
		for class := range l.in {
			l.in[class].reports = max(l.in[class].reports, 1)
		}
		l.arrivals.ackAt = now
	}
	if now >= l.arrivals.ackAt {
		b := l.appendAck(l.begin(), now)
		if l.repairRides(now, l.frameRoom()-len(b)) {
			b = l.appendRepair(b, now)
		}
		l.emit(now, l.paths.current.addr, b, sent{})
	}
	_, overdue := l.doubted()
	return min(next, overdue, l.arrivals.ackAt, l.beatAt())
}

const feedsTurn = 4

var writesFirst, feedFirst, backlogOnly = []Class{Control, Write, Feed}, []Class{Control, Feed, Write}, []Class{Backlog}

// turns gives the classes of a lane, in the order in which they fill its next
// packet. The feed leads in one of feedsTurn, since it carries the writes' answers.
func (l *link) turns(backlog bool) []Class {
	switch {
	case backlog:
		return backlogOnly
	case l.turn%feedsTurn == 0:
		return feedFirst
	}
	return writesFirst
}

// drain sends what a lane has and may send, and returns when it can send more.
func (l *link) drain(now time.Duration, backlog bool) time.Duration {
	lane := l.control.lane(backlog)
	for l.flight.packets.len() < maxFlight && !l.muted(now) {
		dataAt, repairAt := never, never
		for _, class := range l.turns(backlog) {
			dataAt = min(dataAt, l.out[class].readyAt())
		}
		if !backlog {
			repairAt = l.repairDue(now)
			if !lane.probing && l.out[Write].lost.len()+l.out[Feed].lost.len()+l.out[Control].lost.len() == 0 {
				dataAt = max(dataAt, l.gatherUntil())
			}
		}
		if at := min(dataAt, repairAt); at > now {
			lane.probing = false
			return at
		}
		if at := lane.openAt(now); at > now {
			return at
		}
		if repairAt <= now && !lane.probing {
			b := l.evened(l.appendRepair(l.begin(), now))
			l.emit(now, l.paths.current.addr, b, sent{size: wireSize(b)})
		} else {
			l.sendData(now, backlog)
		}
	}
	return never
}

// sendData sends one packet of a lane's streams, with whatever else can ride along.
func (l *link) sendData(now time.Duration, backlog bool) {
	b := l.begin()
	p, probing := sent{backlog: backlog}, l.control.lane(backlog).probing
	if l.arrivals.rides > 0 || probing || l.asking {
		b = l.appendAck(b, now)
	}
	if probing {
		b, p.haste = append(b, frameHurry), question
	} else if !backlog {
		b = l.appendHaste(b, now, &p)
	}
	// A symbol's header is no longer than a repair's.
	room := l.frameRoom() - len(b) - repairHeader
	most := min(room, l.packetSize()-symbolMargin)
	bare := l.evens() && (backlog || l.resendsSoon() || !l.redundant()) // if it is full, it needs no room for a repair
	if bare {
		most = evenSize - sealSize - len(b) + l.spareHeader(backlog)
	}
	frames := l.fill(now, &p, most)
	if !backlog {
		l.dataAt, l.turn = now, l.turn+1
		if l.repairRides(now, room-len(frames)) {
			b = l.appendRepair(b, now)
		}
		if !bare || len(frames) <= smallSymbol {
			p.symbol = l.protect(now, frames)
		}
		if p.symbol != 0 {
			b = wire.AppendUint(wire.AppendUint(append(b, frameSymbol), p.symbol), uint64(len(frames)))
		}
	}
	b = l.evened(append(b, frames...))
	p.size = wireSize(b)
	l.emit(now, l.paths.current.addr, b, p)
}

// wireSize counts the IPv4 and UDP headers too: they are a sixth of a small packet.
func wireSize(unsealed []byte) uint16 { return uint16(len(unsealed) + sealSize + ipHeaders) }

// fill makes up to room bytes of stream frames, most urgent class first, and notes them in p.
func (l *link) fill(now time.Duration, p *sent, room int) []byte {
	b := l.e.body[:0]
	twice := !p.backlog && l.hasRoom() && !l.watch.spares() && (!l.rtt.short() || l.loss.persistence() > echoPersistence)
	for turns := l.turns(p.backlog); len(turns) > 0 && int(p.count) < len(p.spans) && room-len(b) > 2*streamHeader; {
		class := turns[0]
		s, echo := l.out[class].next(now, class, room-len(b)-streamHeader, twice)
		if s.length == 0 {
			turns = turns[1:]
			continue
		}
		b = l.out[class].appendFrame(b, s)
		if !echo {
			p.spans[p.count] = s
			p.count++
		}
	}
	return b
}

// appendAck tells the peer which packets came, and how far each busy stream is whole.
func (l *link) appendAck(b []byte, now time.Duration) []byte {
	breaking := l.breaking(now) // any number of acks may then be lost, and the peer repeats from where it last heard
	for class := range l.in {
		if in := &l.in[class]; (in.reports > 0 || breaking) && in.have > 0 {
			in.reports = max(in.reports-1, 0)
			b = wire.AppendUint(append(b, frameHave+byte(class)), in.have)
		}
	}
	if l.watch.asks {
		return l.arrivals.appendAck(append(b, frameSparingAck), now)
	}
	return l.arrivals.appendAck(append(b, frameAck), now)
}

func (l *link) begin() []byte {
	return l.appendTrip(l.session.appendHeader(l.e.begin(kindData), l.flight.next()))
}

// emit records, seals and sends the packet that begin started.
func (l *link) emit(now time.Duration, to netip.AddrPort, packet []byte, p sent) {
	p.at, p.ahead = now, uint32(l.control.live.inFlight+l.control.backlog.inFlight)
	if to == l.paths.current.addr {
		l.sentAt = now
	} else {
		p.fate = untold
	}
	if p.size > 0 {
		l.control.charge(&p)
	}
	packet, p.salt = l.session.seal(now, packet, l.flight.next(), uint32(l.e.cfg.Rand.Uint64()))
	p.length = uint16(len(packet))
	if t := &l.trial; t.path != nil && t.path.addr == to {
		t.credit -= float64(p.length)
	}
	l.flight.packets.push(p)
	l.e.cfg.Send(to, packet)
}

// sayGoodbye needs no ack: a peer that misses it is told that the session is gone.
func (l *link) sayGoodbye(now time.Duration) {
	for range 2 {
		l.emit(now, l.paths.current.addr, append(l.begin(), frameGoodbye), sent{})
	}
}
