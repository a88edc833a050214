package link

import (
	"encoding/binary"
	"net/netip"
	"time"

	"atoll/internal/data/wire"
)

// Two processes that have had a link need no handshake for the next, since each session's keys give
// those of its sequel. A probe names the sequel, and the offer says whether its sender has it too.
// The dialler's link is then up at once, and the other end's at its own offer or at the first sealed
// packet. After a break that saves one round trip, or one and a half if both ends dial.

// A sequel is the next session with a process. It is used at most once, so a replayed packet makes no second link.
type sequel struct {
	peer          peer
	in, out       [32]byte
	local, remote uint32
	agreedAt      time.Duration // when the keys that these follow from were fresh
	brokeAt       time.Duration // when its link fell silent, if it has dropped for that
	probedAt      time.Duration // when a probe last named it
}

func newSequel(in, out [32]byte, agreedAt time.Duration) sequel {
	s := sequel{agreedAt: agreedAt, in: [32]byte(derive(in[:], "sequel")), out: [32]byte(derive(out[:], "sequel"))}
	s.local, s.remote = uint32(label(s.in)), uint32(label(s.out))
	return s
}

// label is a number that both ends know, and that tells nothing of the key.
func label(key [32]byte) uint64 { return binary.LittleEndian.Uint64(derive(key[:], "label")) }

func (s *sequel) session(now time.Duration) *session {
	return keyedSession(now, s.agreedAt, label(s.in)^label(s.out), s.in, s.out, s.local, s.remote)
}

// keepSequel replaces the peer's last sequel with that of its new link.
func (e *Endpoint) keepSequel(l *link) {
	e.endSequel(l.peer.id)
	s := l.session.sequel
	s.peer = l.peer
	e.sequelWith[l.peer.id], e.sequelAt[s.local] = &s, &s
}

func (e *Endpoint) endSequel(peer string) {
	if old := e.sequelWith[peer]; old != nil {
		delete(e.sequelWith, peer)
		delete(e.sequelAt, old.local)
		*old = sequel{} // unanswered probes point to it, and its keys may open past traffic
	}
}

// resume takes up an offer whose sender has the sequel that the probe named, and reports whether it could.
// An answer that was slower than any expected path is no measure of it, or needs the patience that a handshake earns.
func (e *Endpoint) resume(now time.Duration, p probe, target identity) bool {
	s, rtt := p.sequel, now-p.at
	if s == nil || s != e.sequelWith[p.peer] || s.peer.identity != target || e.byIndex[s.local] != nil || rtt > LongestTrip {
		return false
	}
	l := s.link(e, now, s.session(now), p.addr, rtt)
	l.paths.give(p.addrs)
	l.resumed = true
	e.raise(now, l)
	return true
}

// onSequel takes what may be the first packet of a sequel.
func (e *Endpoint) onSequel(now time.Duration, from netip.AddrPort, s *sequel, p dataPacket) {
	session := s.session(now)
	frames, ok := session.open(p)
	r := wire.NewReader(frames)
	if frame, rtt := r.Byte(), readTrip(r); ok && frame == frameTrip && r.Err() == nil {
		l := s.link(e, now, session, from, rtt)
		e.raise(now, l)
		l.receive(now, from, p.number, frames)
	}
}

func (s *sequel) link(e *Endpoint, now time.Duration, session *session, addr netip.AddrPort, rtt time.Duration) *link {
	return newLink(e, now, peer{identity: s.peer.identity, terms: s.peer.terms, id: s.peer.id, metAt: now}, session, addr, rtt)
}

// appendTrip starts each packet until one has been acked: the peer may have no measure of the path.
// It fits in the room that is kept for a long packet number.
func (l *link) appendTrip(b []byte) []byte {
	if !l.resumed || l.watch.reachedAt > 0 {
		return b
	}
	return wire.AppendUint(append(b, frameTrip), uint64(l.rtt.least()/time.Microsecond))
}

func readTrip(r *wire.Reader) time.Duration {
	return time.Duration(min(r.Uint(), uint64(LongestTrip/time.Microsecond))) * time.Microsecond
}
