package link

import (
	"encoding/binary"
	"net/netip"
	"time"

	"atoll/internal/data/wire"
)

// A cause says why a node gave another no link.
type cause byte

const (
	causeVersion cause = iota
	causeSecret
	causeOutdated
	causePeerOutdated
	causeDuplicate
	causeUpgrading
)

var causes = [...]error{ErrVersion, ErrSecret, ErrOutdated, ErrPeerOutdated, ErrDuplicateID, ErrUpgrading}

const (
	refusalSize = prefixSize + 8 + 1
	goneSize    = prefixSize + 4 + saltSize + 8 + macSize
	logGap      = 10 * time.Second
	// replyLimit is the most answers in a tick to packets that prove nothing.
	replyLimit = 64
)

// strangers limits what packets from outside any session can make a node do.
type strangers struct {
	replies  int
	resetAt  time.Duration
	logAfter [len(causes)]time.Duration
}

func (s *strangers) mayReply(now time.Duration) bool {
	if now >= s.resetAt {
		s.replies, s.resetAt = 0, now+tick
	}
	s.replies++
	return s.replies <= replyLimit
}

func (e *Endpoint) warn(now time.Duration, text string, addr netip.AddrPort, c cause) {
	if after := &e.strangers.logAfter[c]; now >= *after {
		*after = now + logGap
		e.cfg.Log.Warn(text, "addr", addr, "cause", causes[c])
	}
}

// refuse answers a probe from another mesh, or from a release that does not fit.
func (e *Endpoint) refuse(now time.Duration, from netip.AddrPort, probe []byte, c cause) {
	if len(probe) < refusalSize || !e.strangers.mayReply(now) {
		return
	}
	e.warn(now, "refused a link", from, c)
	nonce := probe[prefixSize : prefixSize+8]
	e.cfg.Send(from, append(append(e.begin(kindRefusal), nonce...), byte(c)))
}

// onRefusal only informs. Anyone who saw the probe could have sent it, so the
// probe stays open for a real offer.
func (e *Endpoint) onRefusal(now time.Duration, packet []byte) {
	r := wire.NewReader(packet[prefixSize:])
	p, asked := e.probes[r.Fixed()]
	if c := cause(r.Byte()); r.Err() == nil && asked && c < causeDuplicate {
		e.refused(now, p.addr, c)
	}
}

func (e *Endpoint) refused(now time.Duration, addr netip.AddrPort, c cause) {
	e.warn(now, "a link was refused", addr, c)
	e.cfg.Handler.Refused(now, addr, causes[c])
}

// sayGone answers data for an unknown session. The signature covers this
// node's name, so it means nothing to a link with another peer that merely
// tried this address as a path. While the secret changes, most peers have the old one.
func (e *Endpoint) sayGone(now time.Duration, to netip.AddrPort, p dataPacket) {
	if e.strangers.mayReply(now) {
		b := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(e.begin(kindGone), p.index), p.salt)
		e.cfg.Send(to, e.keyring.oldest().sign(wire.AppendFixed(b, e.self.boot), e.self.name))
	}
}

// onGone believes the process that held the session, or one that has taken
// over its address. A duplicate elsewhere cannot end a link. Anyone can draw a signed answer
// with junk, so it counts only if it has the salt of a packet that the link has just sent.
func (e *Endpoint) onGone(now time.Duration, from netip.AddrPort, packet []byte) {
	if len(packet) != goneSize {
		return
	}
	index, salt := binary.LittleEndian.Uint32(packet[prefixSize:]), binary.LittleEndian.Uint32(packet[prefixSize+4:])
	for _, l := range e.links {
		if l.session.remote != index {
			continue
		}
		r, _ := e.keyring.verify(packet, l.peer.name)
		r.Take(4 + saltSize)
		if boot := r.Fixed(); r.Done() == nil && (boot == l.peer.boot || from == l.paths.current.addr) && l.flight.has(salt) {
			e.drop(now, l, errGone)
		}
	}
}
