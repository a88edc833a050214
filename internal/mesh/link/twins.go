package link

import (
	"net/netip"
	"time"

	"atoll/internal/data/wire"
)

// Two live processes with one ID are twins, and the one with the worse Claim must
// exit. This file finds twins that meet each other, or a third node that is linked
// to one of them. Package view finds the rest. The evidence is always an offer,
// which shows that its sender was alive after the probe was sent.

const (
	// seniority is how much older a process must be to count as the first of two.
	seniority = time.Second
	// sightingGap paces the checks of one linked peer.
	sightingGap = 100 * time.Millisecond
)

// A Claim is a process's right to its ID.
type Claim struct {
	Weight uint64 // see Config
	Age    time.Duration
	Boot   uint64
}

// Beats reports whether the other process must exit, and not this one.
func (c Claim) Beats(other Claim) bool {
	switch {
	case c.Weight != other.Weight:
		return c.Weight > other.Weight
	case (c.Age - other.Age).Abs() > seniority:
		return c.Age > other.Age
	}
	return c.Boot > other.Boot
}

// Append appends the encoding of c, whose size is fixed.
func (c Claim) Append(b []byte) []byte {
	return wire.AppendFixed(wire.AppendFixed(wire.AppendFixed(b, c.Boot), uint64(c.Age)), c.Weight)
}

// ReadClaim is the reverse of Append.
func ReadClaim(r *wire.Reader) Claim {
	return Claim{Boot: r.Fixed(), Age: time.Duration(r.Fixed()), Weight: r.Fixed()}
}

func (e *Endpoint) claim(now time.Duration) Claim {
	c := Claim{Age: now - e.born, Boot: e.self.boot}
	if e.cfg.Weight != nil {
		c.Weight = e.cfg.Weight()
	}
	return c
}

// A sighting is an offer that has come.
type sighting struct {
	Claim
	probe  probe
	shared *credential
	at     time.Duration
}

// meetTwin handles an offer from another process with this node's ID.
func (e *Endpoint) meetTwin(now time.Duration, twin sighting) {
	if e.claim(now).Beats(twin.Claim) {
		e.dismiss(now, twin)
	} else {
		e.refused(now, twin.probe.addr, causeDuplicate)
	}
}

// onRival handles a hello from another process with a linked peer's ID. Most often
// the peer has restarted. Its old link then soon drops, and a repeat of the hello succeeds.
func (e *Endpoint) onRival(now time.Duration, from netip.AddrPort, l *link, rival peer) {
	if l.outlives(now, rival.boot) {
		e.sendProbe(probe{at: now, addr: from}, rival.name)
	}
}

// compareTwins handles an offer with a linked peer's ID. The peer has a twin if
// another process answers after the link was made, and the peer answers after that.
func (e *Endpoint) compareTwins(now time.Duration, l *link, seen sighting) {
	rival := l.peer.rival
	switch {
	case seen.Boot != l.peer.boot:
		if seen.probe.at >= l.peer.metAt && (rival == nil || now-rival.at >= sightingGap) && seen.probe.addr != l.paths.current.addr {
			l.peer.rival = &seen
			e.sendProbe(probe{at: now, addr: l.paths.current.addr}, l.peer.name)
		}
	case rival != nil && seen.probe.at >= rival.at && now-rival.at < probeLife:
		l.peer.rival = nil
		if rival.Age += now - rival.at; seen.Beats(rival.Claim) {
			seen = *rival
		}
		e.dismiss(now, seen)
	}
}

// dismiss tells a process to exit. The signature covers its boot, so a replay harms no other.
func (e *Endpoint) dismiss(now time.Duration, loser sighting) {
	e.warn(now, "refused a link", loser.probe.addr, causeDuplicate)
	e.cfg.Send(loser.probe.addr, loser.shared.sign(e.begin(kindDuplicate), loser.Boot))
}

func (e *Endpoint) onDuplicate(now time.Duration, from netip.AddrPort, packet []byte) {
	if r, _ := e.keyring.verify(packet, e.self.boot); r.Done() == nil {
		e.refused(now, from, causeDuplicate)
	}
}
