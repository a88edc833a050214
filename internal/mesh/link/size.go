package link

import "time"

// Some paths silently drop large packets, as a tunnel inside a tunnel does. Pings still pass, so the link
// would stay up and carry nothing. It sends small packets instead, until a large one gets through again.
const (
	// smallPacket fits the 576 bytes that every IPv4 path carries.
	smallPacket = 576 - 20 - 8
	// An outage takes packets of all sizes in one run. So it takes this many
	// runs of lost large packets, with only smaller ones arriving between them.
	sizeStrikes = 12
	sizeRetry   = time.Second
)

type sizing struct {
	small   bool
	retryAt time.Duration

	leastLost uint16 // of the large packets lost since one as large arrived; 0 if none
	strikes   int
	inRun     bool
}

// packetSize is the most that a packet may have.
func (l *link) packetSize() int {
	if l.sizing.small {
		return smallPacket
	}
	return l.control.packetSize()
}

// frameRoom is where a packet's frames must end.
func (l *link) frameRoom() int { return l.packetSize() - sealSize }

// note takes the fate of a packet on the current path.
func (s *sizing) note(p *sent) {
	switch {
	case s.small:
		if p.fate == delivered && p.length == MaxPacket {
			*s = sizing{}
		}
	case p.fate == delivered && p.length >= s.leastLost:
		*s = sizing{}
	case p.fate == delivered:
		s.inRun = false
	case p.fate == missed && p.length > smallPacket:
		if !s.inRun {
			s.strikes++
		}
		if s.inRun = true; s.leastLost == 0 || p.length < s.leastLost {
			s.leastLost = p.length
		}
	}
}

// stepSize returns when it is next due.
func (l *link) stepSize(now time.Duration) time.Duration {
	s := &l.sizing
	if s.strikes >= sizeStrikes {
		l.e.cfg.Log.Info("link sends small packets, since large ones are lost", "peer", l.peer.id, "addr", l.paths.current.addr)
		l.relearn(now) // those losses said nothing of the path's noise or capacity
		l.loss, *s = lossMeter{}, sizing{small: true}
	}
	if !s.small {
		return never
	}
	if now >= s.retryAt {
		s.retryAt = l.e.onGrid(now + sizeRetry)
		l.emit(now, l.paths.current.addr, padded(l.appendAck(l.begin(), now), MaxPacket), sent{filler: true})
	}
	return s.retryAt
}

// padded fills up a packet, so that it has size bytes once it is sealed.
func padded(b []byte, size int) []byte {
	return append(b, make([]byte, size-sealSize-len(b))...)
}

// Full packets differ by the few bytes of their headers. The kernel takes a run of packets in one go only if they have one size.
// So a link that carries evenRate bytes a second, and has room, cuts or pads them to evenSize. The longest headers, which are rare, pass that.
const (
	evenSize, mostPadding = MaxPacket - 8, 24
	evenRate              = 1 << 20
)

func (l *link) evens() bool {
	return l.control.total >= evenRate && !l.control.nearlyFull(l.e.now) && l.packetSize() == MaxPacket
}

// spareHeader is the part of streamHeader that a frame of a lane's bulk does not need.
func (l *link) spareHeader(backlog bool) int {
	class := Feed
	if backlog {
		class = Backlog
	}
	return streamHeader - (1 + uintSize(l.out[class].sent) + 2)
}

// evened pads a packet that is nearly full.
func (l *link) evened(b []byte) []byte {
	if short := evenSize - sealSize - len(b); short > 0 && short <= mostPadding && l.evens() {
		return padded(b, evenSize)
	}
	return b
}
