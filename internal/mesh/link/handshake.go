package link

import (
	"net/netip"
	"slices"
	"time"

	"github.com/flynn/noise"

	"atoll/internal/data/wire"
)

// The handshake is Noise NNpsk0: a hello, then a welcome. The dialler's link is
// up at the welcome. The other end's is up at the first sealed packet, which
// only the live dialler can make, so a replayed hello changes nothing.
const (
	// ticketLife is how long an offer can be taken up.
	ticketLife = 15 * time.Second
	// greetingSize pads a hello to the length of the longest welcome.
	greetingSize  = 320
	maxHandshakes = 2048
)

var suite = noise.NewCipherSuite(noise.DH25519, noise.CipherAESGCM, noise.HashSHA256)

// A peer is what a handshake tells of its other end.
type peer struct {
	identity
	terms
	id    string
	metAt time.Duration
	rival *sighting // of another process with its ID
}

// An attempt is a handshake begun here.
type attempt struct {
	target  identity
	probe   probe
	shared  *credential
	rtt     time.Duration
	awake   time.Duration // its first round trip, less a stall in which the offer may have lain in this node's socket
	index   uint32
	state   *noise.HandshakeState
	hello   []byte
	began   time.Duration
	retryAt time.Duration
}

// A pending is a handshake answered here, whose dialler has yet to use it.
type pending struct {
	peer    peer
	session *session
	ticket  time.Duration
	rtt     time.Duration
	welcome []byte
	began   time.Duration
}

// patience is how long a handshake gets to finish before another may begin. That goes by the
// shorter of their paths, so that one which was begun on a satellite does not hold up one on a radio.
func patience(rtt time.Duration) time.Duration { return 4*rtt + 200*time.Millisecond }

// newNoise binds the handshake to the process that made the offer.
func (e *Endpoint) newNoise(initiator bool, responder identity, shared *credential) *noise.HandshakeState {
	state, err := noise.NewHandshakeState(noise.Config{
		CipherSuite: suite, Pattern: noise.HandshakeNN, Random: e.cfg.Rand, Initiator: initiator,
		PresharedKey: shared.psk,
		Prologue:     wire.AppendFixed(wire.AppendFixed([]byte{version}, responder.name), responder.boot),
	})
	if err != nil {
		panic(err) // only a key of the wrong length
	}
	return state
}

func (e *Endpoint) appendSelf(b []byte) []byte {
	return e.terms.append(wire.AppendFixed(wire.AppendBytes(b, e.cfg.ID), e.self.boot))
}

func (e *Endpoint) readPeer(r *wire.Reader, now time.Duration) peer {
	id := r.Text()
	p := peer{identity: identity{e.nameOf(id), r.Fixed()}, terms: readTerms(r), id: id, metAt: now}
	if _, refused := e.terms.against(p.terms); refused { // a level has risen since the probe, and the next will learn that
		r.Fail()
	}
	return p
}

// awaits reports whether a handshake that the peer has begun may yet finish.
func (e *Endpoint) awaits(now time.Duration, peer identity, rtt time.Duration) bool {
	w := e.pendingFrom(peer.name)
	return w != nil && w.peer.identity == peer && now-w.began < patience(min(w.rtt, rtt))
}

// greet takes up an offer. The ticket is the peer's age when it made the offer.
func (e *Endpoint) greet(now time.Duration, p probe, target identity, ticket time.Duration, shared *credential) {
	if a := e.attemptTo(target.name); a != nil && a.target == target {
		if now-a.began > patience(min(a.rtt, now-p.at)) { // the first address may have died
			a.probe, a.rtt, a.retryAt = p, min(a.rtt, now-p.at), now
		}
		return
	}
	e.endAttempt(target.name)
	if len(e.attempts) >= maxHandshakes {
		return
	}
	a := &attempt{target: target, probe: p, shared: shared, rtt: now - p.at, index: e.newIndex(), state: e.newNoise(true, target, shared), began: now}
	a.awake = a.rtt - max(0, e.stalledUntil-max(e.stalledFrom, p.at))
	greeting := wire.AppendUint(wire.AppendUint(e.appendSelf(nil), uint64(ticket)), uint64(a.rtt))
	greeting = append(greeting, make([]byte, max(0, greetingSize-len(greeting)))...)
	hello, _, _, err := a.state.WriteMessage(wire.AppendFixed([]byte{version, kindHello}, uint64(a.index)), greeting)
	if err != nil {
		return
	}
	a.hello = shared.sign(hello, 0)
	e.attempts = append(e.attempts, a)
}

func (e *Endpoint) onHello(now time.Duration, from netip.AddrPort, packet []byte) {
	r, shared := e.keyring.verify(packet, 0)
	index, message := uint32(r.Fixed()), r.Rest()
	if r.Err() != nil {
		return
	}
	state := e.newNoise(false, e.self, shared)
	greeting, _, _, err := state.ReadMessage(nil, message)
	r = wire.NewReader(greeting)
	dialler, ticket, rtt := e.readPeer(r, now), time.Duration(r.Uint()), time.Duration(min(r.Uint(), uint64(probeLife)))
	if err != nil || r.Err() != nil || now-e.born-ticket > ticketLife || dialler.name == e.self.name || !e.admits(now, from, dialler) {
		return
	}
	if w := e.pendingFrom(dialler.name); w != nil && w.session.remote == index {
		e.cfg.Send(from, w.welcome)
		return
	} else if w != nil && ticket < w.ticket {
		return
	}
	if l := e.byPeer[dialler.id]; l != nil && l.peer.boot != dialler.boot {
		e.onRival(now, from, l, dialler)
		return
	} else if l != nil && l.session.remote == index {
		return
	}
	// When both ends dial at once, the lesser ID's handshake goes ahead.
	if a := e.attemptTo(dialler.name); a != nil && a.target == dialler.identity &&
		e.cfg.ID < dialler.id && now-a.began < patience(min(a.rtt, rtt)) {
		return
	}
	e.endAttempt(dialler.name)
	e.endPending(dialler.name)
	if len(e.pending) >= maxHandshakes {
		return
	}
	local := e.newIndex()
	welcome, in, out, err := state.WriteMessage(wire.AppendFixed([]byte{version, kindWelcome}, uint64(index)),
		wire.AppendUint(e.appendSelf(nil), uint64(local)))
	if err != nil {
		return
	}
	w := &pending{dialler, newSession(now, state, in, out, local, index), ticket, rtt, shared.sign(welcome, 0), now}
	e.pending = append(e.pending, w)
	e.cfg.Send(from, w.welcome)
}

func (e *Endpoint) onWelcome(now time.Duration, packet []byte) {
	r, shared := e.keyring.verify(packet, 0)
	a := e.answered(r, shared)
	if a == nil {
		return
	}
	payload, out, in, err := a.state.ReadMessage(nil, r.Rest())
	if err != nil {
		return
	}
	e.endAttempt(a.target.name)
	r = wire.NewReader(payload)
	responder, remote := e.readPeer(r, now), uint32(r.Uint())
	if r.Done() != nil || responder.identity != a.target || !e.admits(now, a.probe.addr, responder) {
		return
	}
	l := newLink(e, now, responder, newSession(now, a.state, in, out, a.index, remote), a.probe.addr, a.rtt)
	l.paths.give(a.probe.addrs)
	e.raise(now, l)
}

// stepHandshakes repeats hellos for long enough that a link to this node's
// last process can time out.
func (e *Endpoint) stepHandshakes(now time.Duration) (next time.Duration) {
	e.pending = slices.DeleteFunc(e.pending, func(w *pending) bool { return now-w.began > ticketLife })
	e.attempts = slices.DeleteFunc(e.attempts, func(a *attempt) bool { return now-a.began > 2*time.Second+8*a.rtt })
	next = never
	for _, a := range e.attempts {
		if now >= a.retryAt {
			e.cfg.Send(a.probe.addr, a.hello)
			a.retryAt = now + min(a.rtt*5/4+10*time.Millisecond+(now-a.began)/8, 250*time.Millisecond+(now-a.began)/2)
		}
		next = min(next, a.retryAt)
	}
	return next
}

// newIndex picks the number by which packets will name a session to this node.
func (e *Endpoint) newIndex() uint32 {
	for {
		index := uint32(e.cfg.Rand.Uint64())
		if e.byIndex[index] == nil && e.sequelAt[index] == nil && e.pendingAt(index) == nil && e.attemptAt(index) == nil {
			return index
		}
	}
}

// answered reads the index that starts an answer to a hello, and finds its attempt.
func (e *Endpoint) answered(r *wire.Reader, signer *credential) *attempt {
	if a := e.attemptAt(uint32(r.Fixed())); r.Err() == nil && a != nil && a.shared == signer {
		return a
	}
	return nil
}

func (e *Endpoint) attemptAt(index uint32) *attempt {
	return find(e.attempts, func(a *attempt) bool { return a.index == index })
}

func (e *Endpoint) attemptTo(name uint64) *attempt {
	return find(e.attempts, func(a *attempt) bool { return a.target.name == name })
}

func (e *Endpoint) endAttempt(name uint64) { e.attempts = without(e.attempts, e.attemptTo(name)) }

func (e *Endpoint) pendingAt(index uint32) *pending {
	return find(e.pending, func(w *pending) bool { return w.session.local == index })
}

func (e *Endpoint) pendingFrom(name uint64) *pending {
	return find(e.pending, func(w *pending) bool { return w.peer.name == name })
}

func (e *Endpoint) endPending(name uint64) { e.pending = without(e.pending, e.pendingFrom(name)) }

func find[T any](list []*T, match func(*T) bool) *T {
	if i := slices.IndexFunc(list, match); i >= 0 {
		return list[i]
	}
	return nil
}

func without[T any](list []*T, item *T) []*T {
	return slices.DeleteFunc(list, func(other *T) bool { return other == item })
}
