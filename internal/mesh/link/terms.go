package link

import (
	"net/netip"
	"slices"
	"time"

	"atoll/internal/data/level"
	"atoll/internal/data/wire"
)

// Terms are what a node can speak and read, and the feature level that a peer
// must read. A probe states them, and so do both halves of a handshake.
type terms struct {
	release level.Release
	level   level.Level
}

func (t terms) append(b []byte) []byte {
	return append(b, t.release.OldestWire, t.release.NewestWire, byte(t.release.Reads), byte(t.level))
}

func readTerms(r *wire.Reader) terms {
	return terms{level.Release{OldestWire: r.Byte(), NewestWire: r.Byte(), Reads: level.Level(r.Byte())}, level.Level(r.Byte())}
}

// against says why a node with these terms can have no link with another, in words that are true for the first.
func (t terms) against(other terms) (c cause, refused bool) {
	switch _, shared := t.release.Wire(other.release); {
	case !shared:
		return causeVersion, true
	case t.release.Reads < other.level:
		return causeOutdated, true
	case other.release.Reads < t.level:
		return causePeerOutdated, true
	}
	return 0, false
}

// turnsAway refuses a probe whose terms do not fit. Both ends learn why, since only one may be dialling.
func (e *Endpoint) turnsAway(now time.Duration, from netip.AddrPort, probe []byte, theirs terms) bool {
	c, refused := theirs.against(e.terms)
	if refused {
		own, _ := e.terms.against(theirs)
		e.refused(now, from, own)
		e.refuse(now, from, probe, c)
	}
	return refused
}

// admits is for the end of a handshake, since a probe does not name its sender.
func (e *Endpoint) admits(now time.Duration, addr netip.AddrPort, p peer) bool {
	if p.level <= e.terms.level || e.cfg.Admits == nil || e.cfg.Admits(p.id, p.level) {
		return true
	}
	e.refused(now, addr, causeUpgrading)
	return false
}

// Wire is that of a peer's Info, or 0 with no link.
func (e *Endpoint) Wire(peer string) (version uint8) {
	if l := e.byPeer[peer]; l != nil {
		version, _ = e.terms.release.Wire(l.peer.release)
	}
	return version
}

// Require ends and refuses links with peers that cannot read a feature level.
func (e *Endpoint) Require(now time.Duration, l level.Level) {
	e.terms.level = l
	e.pending = slices.DeleteFunc(e.pending, func(w *pending) bool { return w.peer.release.Reads < l })
	for _, link := range slices.Clone(e.links) {
		if link.peer.release.Reads < l {
			e.drop(now, link, ErrPeerOutdated)
		}
	}
	for id, s := range e.sequelWith {
		if s.peer.release.Reads < l {
			e.endSequel(id)
		}
	}
}
