package link

import (
	"net/netip"
	"slices"
	"time"

	"atoll/internal/data/wire"
)

const (
	maxProbes = 8192
	probeLife = 5 * time.Second
	// probePadding makes a probe as long as the offer that answers it.
	probePadding = 1
)

// A probe asks an address whether a peer is there, at the cost of one hash.
type probe struct {
	at     time.Duration
	peer   string // "" for anyone
	addr   netip.AddrPort
	addrs  []netip.AddrPort // all that were dialled together: the link's other paths
	sequel *sequel          // that it names, if any
}

// Dial sends one probe to each address, and shakes hands where the peer
// answers. An empty peer means anyone. It does nothing if the peer is linked.
func (e *Endpoint) Dial(now time.Duration, peer string, addrs []netip.AddrPort) {
	if e.byPeer[peer] != nil {
		return
	}
	e.wake(now)
	if last, ok := e.lastAt[peer]; ok && !slices.Contains(addrs, last.Addr) {
		addrs = append(slices.Clip(addrs), last.Addr)
	}
	var name uint64
	var paths []netip.AddrPort
	if peer != "" {
		name, paths = e.nameOf(peer), slices.Clone(addrs)
	}
	for _, addr := range addrs {
		if addr = unmapped(addr); e.mayDial(now, addr) {
			e.sendProbe(probe{now, peer, addr, paths, e.sequelWith[peer]}, name)
		}
	}
}

func (e *Endpoint) sendProbe(p probe, name uint64) {
	e.forgetProbes(p.at)
	nonce := e.cfg.Rand.Uint64()
	e.probes[nonce] = p
	e.probeOrder.push(nonce)
	var index uint32
	if p.sequel != nil {
		index = p.sequel.remote
	}
	b := wire.AppendFixed(wire.AppendFixed(wire.AppendFixed(e.begin(kindProbe), nonce), name), uint64(index))
	b = e.keyring.oldest().sign(append(e.terms.append(b), make([]byte, probePadding)...), 0)
	e.cfg.Send(p.addr, e.keyring[0].sign(b, 0))
}

// forgetProbes drops old probes, and makes room for one more.
func (e *Endpoint) forgetProbes(now time.Duration) {
	for e.probeOrder.len() > 0 {
		p, waiting := e.probes[*e.probeOrder.at(0)]
		if waiting && now-p.at < probeLife && e.probeOrder.len() < maxProbes {
			return
		}
		delete(e.probes, e.probeOrder.pop())
	}
}

// onProbe answers with an offer, and keeps no state.
func (e *Endpoint) onProbe(now time.Duration, from netip.AddrPort, packet []byte) {
	if packet[0] != version {
		e.refuse(now, from, packet, causeVersion)
		return
	}
	r := wire.NewReader(packet[prefixSize:])
	nonce, name, index, theirs := r.Fixed(), r.Fixed(), uint32(r.Fixed()), readTerms(r)
	r.Take(probePadding + 2*macSize)
	var shared *credential
	if r.Done() == nil {
		if shared = e.keyring.signer(packet, 0); shared == nil {
			shared = e.keyring.signer(packet[:len(packet)-macSize], 0)
		}
	}
	if shared == nil {
		e.refuse(now, from, packet, causeSecret)
		return
	}
	if name != 0 && name != e.self.name || e.turnsAway(now, from, packet, theirs) {
		return
	}
	if e.cfg.Probed != nil {
		e.cfg.Probed(now, from)
	}
	b := wire.AppendFixed(wire.AppendFixed(e.begin(kindOffer), nonce), e.self.name)
	if s := e.sequelAt[index]; s != nil {
		s.probedAt = now
	}
	resumes := e.sequelAt[index] != nil || e.byIndex[index] != nil // it may have just taken up an offer itself
	e.cfg.Send(from, shared.sign(wire.AppendBool(e.claim(now).Append(b), resumes), 0))
}

func (e *Endpoint) onOffer(now time.Duration, packet []byte) {
	r, shared := e.keyring.verify(packet, 0)
	nonce, name, claim, resumes := r.Fixed(), r.Fixed(), ReadClaim(r), r.Bool()
	p, asked := e.probes[nonce]
	if r.Done() != nil || !asked || now-p.at > probeLife {
		return
	}
	delete(e.probes, nonce)
	if now-p.at > LongestTrip && !slices.ContainsFunc(e.links, func(l *link) bool { return l.peer.name == name }) {
		e.dialSlowly(now, p.addr)
	}
	peer, seen := identity{name, claim.Boot}, sighting{claim, p, shared, now}
	switch l := find(e.links, func(l *link) bool { return !l.dropped && l.peer.name == name }); {
	case peer == e.self: // a node may be among its own seeds
	case name == e.self.name:
		e.meetTwin(now, seen)
	case l != nil:
		l.remeasure(now, p)
		e.compareTwins(now, l, seen)
	case e.cfg.Accepts != nil && !e.cfg.Accepts(now, p.peer, p.addr, now-p.at):
	case e.awaits(now, peer, now-p.at):
	case !resumes || !e.resume(now, p, peer):
		e.greet(now, p, peer, claim.Age, shared)
	}
}

// remeasure takes a further answer to the probes that made a link. A peer that wakes answers its oldest first, so that one overstates the path.
func (l *link) remeasure(now time.Duration, p probe) {
	if rtt := now - p.at; l.watch.reachedAt == 0 && p.addr == l.paths.current.addr && rtt < l.rtt.least() {
		l.rtt, l.paths.current.rtt = newRoundTrip(now, rtt), rtt
	}
}
