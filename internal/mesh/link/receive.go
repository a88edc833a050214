package link

import (
	"net/netip"
	"slices"
	"time"

	"atoll/internal/data/wire"
)

// A sealed packet is a list of frames, each after its type. Fields are varints
// or length-prefixed bytes.
const (
	framePadding byte = iota // ends a packet or a rebuilt symbol
	frameAck                 // largest, delay in microseconds, time in the socket, arrival, largest less settled, gaps, bitmap
	frameHurry               // marks a tail probe, and asks for an ack at once
	framePing                // path, time, whether it is thin, the feed in KiB/s
	framePong                // the ping's path and time, the address that it came from
	frameGoodbye             //
	frameSymbol              // number, stream frames
	frameRepair              // first symbol, count, sum

	frameStream byte = 8  // plus the class: offset, data
	frameHave   byte = 12 // plus the class: the offset up to which the stream is whole

	frameQuestion   byte = 16 // asks for an ack at once, and another question may follow
	frameLazy       byte = 17 // lets the ack wait
	frameTrip       byte = 18 // the round trip in microseconds; see sequel.go
	frameTrial      byte = 19 // its start, whether it asks, and if so the time; see thin.go
	frameTried      byte = 20 // that start, the arrival less that time, the count of the trial's packets
	frameSparingAck byte = 21 // an ack; see sparing.go
	frameRekey      byte = 22 // round, public key; see rekey.go

	classMask = byte(classes - 1)
	// maxSymbolNumber keeps sums of symbol numbers from wrapping.
	maxSymbolNumber = 1 << 49
)

// onData opens a packet of a session. The first one confirms a handshake.
func (e *Endpoint) onData(now time.Duration, from netip.AddrPort, packet []byte) {
	p, ok := parseData(packet)
	if !ok {
		return
	}
	if l := e.linkAt(p.index); l != nil {
		if !l.arrivals.fresh(p.number) {
			return
		}
		if frames, ok := l.session.open(p); ok {
			l.receive(now, from, p.number, frames)
		}
	} else if w := e.pendingAt(p.index); w != nil {
		if frames, ok := w.session.open(p); ok {
			l := newLink(e, now, w.peer, w.session, from, w.rtt)
			e.raise(now, l)
			l.receive(now, from, p.number, frames)
		}
	} else if s := e.sequelAt[p.index]; s != nil {
		e.onSequel(now, from, s, p)
	} else if len(packet) >= goneSize {
		e.sayGone(now, from, p)
	}
}

// receive acts on a fresh, authentic packet.
func (l *link) receive(now time.Duration, from netip.AddrPort, number uint64, frames []byte) {
	l.stir()
	idle, work := now-max(l.arrivals.largestAt, l.dataAt) > talkTime, l.workCome()
	l.noteGapIn(now, number)
	late := l.arrivals.record(now, number)
	if number == l.arrivals.largest {
		l.arrivals.waited = l.e.waited
	}
	l.paths.learn(now, from)
	r := wire.NewReader(frames)
	if from == l.paths.current.addr {
		l.watch.heardAt = now
	} else if p := l.paths.at(from); p != nil && p.mayBeLong() {
		l.watch.elsewhereAt = now
	}
	data, ackWithin := false, ackDelay(l.rtt.smooth)
	for r.Len() > 0 && !l.dropped {
		switch frame := r.Byte(); {
		case frame == framePadding:
			r.Rest()
		case frame == frameAck || frame == frameSparingAck:
			l.watch.peerAsks = frame == frameSparingAck
			if a := readAck(r); r.Err() == nil && a.largest < l.flight.next() {
				l.noteGapOut(now, a.gaps)
				l.onAck(now, a)
			} else {
				r.Fail()
			}
		case frame&^classMask == frameHave:
			if !l.out[frame&classMask].release(r.Uint()) {
				r.Fail()
			}
		case frame == frameHurry:
			l.arrivals.ackAt = now
			l.resendOlder(now, l.rtt.least())
		case frame == frameQuestion:
			ackWithin, l.talkUntil = 0, now+talkTime
			l.resendOlder(now, l.rtt.latest())
		case frame == frameLazy:
			ackWithin = max(ackWithin, lazyAck)
		case frame == framePing:
			l.onPing(now, from, r)
			late = 0 // it may have come by another path
		case frame == framePong:
			l.onPong(now, r)
			late = 0
		case frame == frameTrial:
			l.onTrial(now, from, r)
			late = 0
		case frame == frameTried:
			l.onTried(now, r)
			late = 0
		case frame == frameRekey:
			l.onRekey(now, r)
		case frame == frameTrip:
			readTrip(r)
		case frame == frameGoodbye:
			l.e.drop(now, l, errGoodbye)
		default:
			l.onPayload(now, number, frame, r)
			data = data || frame != frameRepair
		}
	}
	if r.Err() != nil {
		l.e.drop(now, l, wire.ErrMalformed)
		return
	}
	l.arrivals.tolerate(now, late, l.rtt.smooth)
	if data {
		if idle && l.workCome() == work { // no packet will come for the ack to ride on, and its timer would cost a wake-up
			ackWithin = 0
		}
		l.arrivals.owe(now, now+max(ackWithin, l.crampedGap()))
		if from != l.paths.current.addr {
			l.noteUse(now, from)
		}
	}
}

// workCome counts the bytes that have come in all classes but Control.
func (l *link) workCome() uint64 { return l.in[Write].have + l.in[Feed].have + l.in[Backlog].have }

// onPayload takes a stream frame, a symbol or a repair.
func (l *link) onPayload(now time.Duration, number uint64, frame byte, r *wire.Reader) {
	if frame != frameSymbol && frame != frameRepair {
		l.onStream(now, frame, r)
		return
	}
	if l.decoder == nil {
		l.decoder = new(decoder)
	}
	onSymbol := func(symbol []byte) {
		s := wire.NewReader(symbol)
		for s.Len() > 0 {
			frame := s.Byte()
			if frame == framePadding {
				break
			}
			l.onStream(now, frame, s)
		}
		if s.Err() != nil {
			r.Fail()
		}
	}
	onRebuilt := func(symbol []byte) {
		onSymbol(symbol)
		l.arrivals.ackAt = min(l.arrivals.ackAt, now+ackDelay(l.rtt.smooth))
	}
	first, count := r.Uint(), byte(1)
	if frame == frameRepair {
		count = r.Byte()
	}
	switch data := r.Bytes(); {
	case r.Err() != nil || first == 0 || first > maxSymbolNumber || count > repairWindow:
		r.Fail()
	case frame == frameRepair:
		l.decoder.addRepair(repair{number, first, first + uint64(count), data}, onRebuilt)
	default:
		onSymbol(data)
		l.decoder.addSymbol(first, data, onRebuilt)
	}
}

func (l *link) onStream(now time.Duration, frame byte, r *wire.Reader) {
	class, offset, data := Class(frame&classMask), r.Uint(), r.Bytes()
	deliver := func(msg []byte, lent bool) (kept bool) {
		borrows := l.e.cfg.Borrows
		if kept = borrows == nil || len(msg) == 0 || !borrows(msg[0]); kept && lent {
			msg = slices.Clone(msg)
		}
		if !l.dropped { // the handler may have closed the link at the last message
			l.e.cfg.Handler.Message(now, l.peer.id, class, msg)
		}
		return kept
	}
	if frame&^classMask != frameStream || r.Err() != nil || !l.in[class].accept(offset, data, deliver) {
		r.Fail()
	}
}
