package link

import (
	"cmp"
	"errors"
	"log/slog"
	"math"
	"net/netip"
	"slices"
	"time"

	"atoll/internal/data/level"
	"atoll/internal/data/timers"
)

const (
	never = time.Duration(math.MaxInt64)
	// tick is the grid for unhurried timers, so that one wake-up serves many links.
	tick = 25 * time.Millisecond
	// stall is how late a Step must be to mean that this node was not listening.
	stall = 20 * time.Millisecond
	// A node's links share its network, so past this many with backlog they share its floor too.
	mostShares = 5
)

// Why a link dropped.
var (
	errSilent   = errors.New("no answer on any path")
	errClosed   = errors.New("closed here")
	errGoodbye  = errors.New("closed by the peer")
	errGone     = errors.New("the peer no longer has the session")
	errReplaced = errors.New("replaced by a new session")
	errOverflow = errors.New("a message or a queue is over its limit")
)

type lastPath struct {
	Path
	leftAt time.Duration
}

// An Endpoint is one node's end of all its links.
type Endpoint struct {
	cfg     Config
	self    identity
	terms   terms
	keyring keyring
	namer   *credential // hashes node IDs

	links []*link // oldest first, so that runs replay; Step sweeps out dropped ones
	// dues has the next step of each, or 0 after any event. They lie apart, so that Step need not touch a link with no work.
	dues []time.Duration
	// notable lists the links that have backlog to send, or are far into a search.
	notable []*link
	byPeer  map[string]*link
	byIndex map[uint32]*link
	recent  *link // the last that was looked up: a leaf's is nearly always the same
	copies  copies
	// lastAt is where each peer was when its link dropped. That may be newer than any advert.
	lastAt map[string]lastPath
	// The sequel of each peer's latest link, by its ID and by the sequel's local index.
	sequelWith map[string]*sequel
	sequelAt   map[uint32]*sequel

	probes     map[uint64]probe // unanswered, by nonce
	slowDials  map[netip.AddrPort]slowDial
	probeOrder queue[uint64]
	attempts   []*attempt // handshakes begun here
	pending    []*pending // handshakes answered here, not yet confirmed
	strangers  strangers
	silenced   []silenced // the latest links that dropped for silence
	quiet      []string   // see Quiet
	feed       feedMemory
	waited     time.Duration // see Waited
	backlogs   int           // links with backlog to send, at the last Step
	work       workMeter

	crampedAt, crampedFor time.Duration // see sparing.go

	reachedAt   time.Duration // see ReachedAt
	thinChanges uint64        // see ThinChanges

	longestTrip timers.Trip
	started     bool
	lag         peak                    // how late this node's steps have been
	lateAt      [manyLate]time.Duration // see noteLate
	lateAnswers peak                    // how long the searches of those links took
	now         time.Duration           // the last time seen
	born        time.Duration           // the first time seen
	due         time.Duration           // when the last Step asked to be called again
	phase       time.Duration           // of the tick grid, so that nodes do not beat together

	// Scratch space, so that the steady path allocates nothing.
	packet [MaxPacket]byte
	body   [MaxPacket]byte

	stalledFrom, stalledUntil time.Duration // the last time in which this node did not run
}

// New makes an Endpoint with no links.
func New(cfg Config) *Endpoint {
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	e := &Endpoint{
		longestTrip: timers.Satellite,
		cfg:         cfg,
		terms:       terms{release: cmp.Or(cfg.Release, level.This)},
		keyring:     newKeyring(cfg.Secret, cfg.OldSecret),
		namer:       newCredential([]byte(cfg.Mesh)),
		byPeer:      map[string]*link{},
		byIndex:     map[uint32]*link{},
		lastAt:      map[string]lastPath{},
		sequelWith:  map[string]*sequel{},
		sequelAt:    map[uint32]*sequel{},
		slowDials:   map[netip.AddrPort]slowDial{},
		probes:      map[uint64]probe{},
		phase:       time.Duration(cfg.Rand.Uint64() % uint64(tick)),
	}
	e.self = identity{e.nameOf(cfg.ID), cfg.Boot}
	return e
}

// Waited tells how long the next packets have lain in the socket. Both ends leave
// that out of the queue that they pace by, since it is no fault of the path.
func (e *Endpoint) Waited(d time.Duration) { e.waited = max(d, 0) }

// Left tells when the packets of the last Step went to the kernel. The time until then is no fault of the path either.
func (e *Endpoint) Left(at time.Duration) {
	held := min(at-e.now, longestLag)
	if held < 2*paceQuantum {
		return
	}
	for _, l := range e.links {
		for i := l.flight.packets.len() - 1; i >= 0 && l.flight.packets.at(i).at == e.now; i-- {
			l.flight.packets.at(i).held = stampOf(held)
		}
	}
}

// Receive takes one UDP payload. It may overwrite packet, and does not keep it.
func (e *Endpoint) Receive(now time.Duration, from netip.AddrPort, packet []byte) {
	if len(packet) < prefixSize || len(packet) > MaxPacket {
		return
	}
	e.wake(now)
	from = unmapped(from)
	switch kind := packet[1]; {
	case kind == kindRefusal:
		e.onRefusal(now, packet)
	case kind == kindProbe:
		e.onProbe(now, from, packet)
	case packet[0] != version:
	case kind == kindData:
		e.onData(now, from, packet)
	case kind == kindOffer:
		e.onOffer(now, packet)
	case kind == kindHello:
		e.onHello(now, from, packet)
	case kind == kindWelcome:
		e.onWelcome(now, packet)
	case kind == kindDuplicate:
		e.onDuplicate(now, from, packet)
	case kind == kindGone:
		e.onGone(now, from, packet)
	}
}

// Send queues msg for the next Step. It keeps msg and never changes it, so one
// msg can go to many peers. It does nothing if the peer is not linked.
func (e *Endpoint) Send(peer string, class Class, msg []byte) {
	if l := e.linkTo(peer); l != nil && l.admits(class, msg, 0) {
		l.out[class].push(e.now, msg, nil)
	}
}

// SendBy is Send for a copy of msg. On a link with frequent questions, that waits until a time for a packet that is going anyway.
func (e *Endpoint) SendBy(peer string, class Class, msg []byte, by time.Duration) {
	if l := e.linkTo(peer); l != nil && l.admits(class, msg, min(by, l.talkUntil)) {
		data, pool := e.copies.of(msg)
		l.out[class].push(e.now, data, pool)
	}
}

func (l *link) admits(class Class, msg []byte, by time.Duration) bool {
	if l.stir(); by == 0 || by < l.sendBy || l.out[Control].unsent()+l.out[Write].unsent()+l.out[Feed].unsent() == 0 {
		l.sendBy = by
	}
	l.overflowed = l.overflowed || len(msg) > MaxMessage || l.out[class].unsent() > MaxQueued
	return !l.overflowed
}

// linkTo is the link to a peer, or nil.
func (e *Endpoint) linkTo(peer string) *link {
	if e.recent == nil || e.recent.peer.id != peer {
		e.recent = e.byPeer[peer]
	}
	return e.recent
}

// linkAt is the link whose packets bear an index, or nil.
func (e *Endpoint) linkAt(index uint32) *link {
	if e.recent == nil || e.recent.session.local != index {
		e.recent = e.byIndex[index]
	}
	return e.recent
}

// Queued is the number of bytes in a class that have not been sent once.
func (e *Endpoint) Queued(peer string, class Class) int {
	if l := e.linkTo(peer); l != nil {
		return l.out[class].unsent()
	}
	return 0
}

// Unacked is Queued, with the bytes that the peer is not yet known to have.
func (e *Endpoint) Unacked(peer string, class Class) int {
	if l := e.linkTo(peer); l != nil {
		return int(l.out[class].end - l.out[class].floor)
	}
	return 0
}

// SetAddresses gives a live link more paths to try, in place of those given before.
func (e *Endpoint) SetAddresses(peer string, addrs []netip.AddrPort) {
	if l := e.byPeer[peer]; l != nil {
		l.paths.give(addrs)
		l.stir()
	}
}

// SetFar says that a linked peer is in another site, so that its link waits
// long enough for another transport to take over. Call it after each LinkUp.
func (e *Endpoint) SetFar(peer string, far bool) {
	if l := e.byPeer[peer]; l != nil {
		l.watch.far = far
	}
}

// SetLongestTrip says how long a path that has never answered may be. Until then it may be a satellite.
func (e *Endpoint) SetLongestTrip(t timers.Trip) { e.longestTrip = t }

// SetMinor says that a link matters little while it is idle, so that it beats slowly.
func (e *Endpoint) SetMinor(peer string, minor bool) {
	if l := e.byPeer[peer]; l != nil && l.watch.minor != minor {
		l.watch.minor = minor
		l.stir()
	}
}

// SetPatient says that nothing waits for the peer's loss, so that a short stall of its loop should not cost the link.
func (e *Endpoint) SetPatient(peer string, patient bool) {
	if l := e.byPeer[peer]; l != nil {
		l.watch.patient = patient
	}
}

// Close drops a link and tells the peer. LinkDown is called before it returns.
func (e *Endpoint) Close(now time.Duration, peer string) {
	if l := e.byPeer[peer]; l != nil {
		e.drop(now, l, errClosed)
	}
}

// Peers yields those that have a link.
func (e *Endpoint) Peers(yield func(id string) bool) {
	for _, l := range e.links {
		if e.byPeer[l.peer.id] == l && !yield(l.peer.id) {
			return
		}
	}
}

// Peer describes the link to a peer, if there is one.
func (e *Endpoint) Peer(id string) (Info, bool) {
	l := e.byPeer[id]
	if l == nil {
		return Info{}, false
	}
	wire, _ := e.terms.release.Wire(l.peer.release)
	return Info{
		Session: l.session.id, Boot: l.peer.boot, Wire: wire, Addr: l.paths.current.addr,
		RTT: l.rtt.smooth, MinRTT: l.rtt.least(), Loss: l.loss.rate(), Beat: l.beat(), Timeout: l.timeout(e.now), ReachedAt: l.watch.reachedAt,
		HeardAt: max(l.arrivals.largestAt, l.watch.confirmedAt), Breaks: l.watch.breaks, Breaking: l.breaking(e.now), Sparing: l.watch.spares(), Rides: l.ridesUntil() > 0,
		Crammed: e.now < l.control.knownUntil && l.control.calmly.loss() < l.loss.rate()/2,
		Longest: l.paths.longest, Thin: l.paths.current.thin, Delayed: l.paths.current.thin && l.paths.current.delayed, LeftThin: l.paths.best(func(p *path) bool { return p.thin }) != nil,
		Spare: l.paths.best(func(p *path) bool { return p.answeredAt > 0 && p.misses < badStreak && !p.shunned() }) != nil, SpareSilence: l.paths.spareSilence(e.now),
	}, true
}

// Step runs timers, then packs and sends. Call it after every burst of events,
// and again by the time that it returns.
func (e *Endpoint) Step(now time.Duration) (next time.Duration) {
	e.wake(now)
	// Drops come first, since the handler may answer them with more to send.
	for i, due := range e.dues {
		if l := e.links[i]; due > now || l.dropped {
			continue
		} else if l.overflowed {
			e.drop(now, l, errOverflow)
		} else if l.silent(now) {
			e.noteSilence(now, l)
			e.drop(now, l, errSilent)
		}
	}
	if len(e.links) > len(e.byPeer) {
		e.sweep()
	}
	next = min(now+time.Second, e.stepHandshakes(now))
	for i, l := range e.links {
		if e.dues[i] <= now {
			l.control.steadyFeed, l.control.share = e.feed.steady, min(1, mostShares/float64(max(e.backlogs, 1)))
			if e.dues[i] = l.step(now); l.notable() && !slices.Contains(e.notable, l) {
				e.notable = append(e.notable, l)
			}
		}
		next = min(next, e.dues[i])
	}
	e.notable = slices.DeleteFunc(e.notable, func(l *link) bool { return !l.notable() })
	e.backlogs, e.quiet = 0, e.quiet[:0]
	for _, l := range e.notable {
		if l.out[Backlog].unsent() > 0 {
			e.backlogs++
		}
		if l.quiet(now) {
			e.quiet = append(e.quiet, l.peer.id)
		}
	}
	e.due = next
	return next
}

func (l *link) notable() bool {
	return !l.dropped && (l.out[Backlog].unsent() > 0 || l.watch.far && l.watch.rounds >= failOverRounds)
}

// stir has the next Step visit the link.
func (l *link) stir() { l.e.dues[l.place] = 0 }

// sweep removes the dropped links.
func (e *Endpoint) sweep() {
	e.links = slices.DeleteFunc(e.links, func(l *link) bool { return l.dropped })
	for i, l := range e.links {
		e.dues[i], l.place = e.dues[l.place], i
	}
	e.dues = e.dues[:len(e.links)]
}

// wake notices time in which this node did not run, so that no peer is blamed for it.
func (e *Endpoint) wake(now time.Duration) {
	if !e.started {
		e.started, e.born, e.due = true, now, now
	}
	e.now = now
	if gap := now - e.due; gap > stall {
		if gap < longestLag { // more is a freeze, which does not come again
			e.lag.add(now, gap)
		}
		for _, l := range e.links {
			l.excuse(now, gap)
		}
		e.due, e.stalledFrom, e.stalledUntil = now, e.due, now
	}
}

// onGrid rounds t down to a tick.
func (e *Endpoint) onGrid(t time.Duration) time.Duration { return t - (t+e.phase)%tick }

// raise makes l the link to its peer, and ends all other ways to one.
func (e *Endpoint) raise(now time.Duration, l *link) {
	if old := e.byPeer[l.peer.id]; old != nil {
		e.drop(now, old, errReplaced)
	}
	e.endAttempt(l.peer.name)
	e.endPending(l.peer.name)
	e.noteReturn(now, l)
	delete(e.slowDials, l.paths.current.addr)
	e.keepSequel(l)
	l.place, e.links, e.dues = len(e.links), append(e.links, l), append(e.dues, 0)
	e.byPeer[l.peer.id], e.byIndex[l.session.local] = l, l
	e.cfg.Log.Debug("link up", "peer", l.peer.id, "addr", l.paths.current.addr)
	e.cfg.Handler.LinkUp(now, l.peer.id)
}

func (e *Endpoint) drop(now time.Duration, l *link, cause error) {
	if l.dropped {
		return
	}
	l.dropped, e.recent = true, nil
	for class := range l.out {
		l.out[class].abandon()
	}
	delete(e.byPeer, l.peer.id)
	delete(e.byIndex, l.session.local)
	// A peer that went on using this link has given its handshake up. That must not now pass for another path to it.
	if w := e.pendingFrom(l.peer.name); w != nil && l.watch.heardAt > w.began+LongestTrip/2 {
		e.endPending(l.peer.name)
	}
	switch cause {
	case errGoodbye, errGone, errReplaced, errClosed:
		e.cfg.Log.Debug("link down", "peer", l.peer.id, "cause", cause)
	default:
		e.cfg.Log.Info("link down", "peer", l.peer.id, "cause", cause)
	}
	// A goodbye crosses a one-way cut, and so ends the link at both ends together.
	if cause != errGoodbye && cause != errGone && cause != errReplaced {
		l.sayGoodbye(now)
	}
	e.noteBreak(now, l)
	if l.cramped(now) {
		e.dialSlowly(now, l.paths.current.addr)
	}
	e.lastAt[l.peer.id] = lastPath{Path{l.paths.current.addr, l.rtt.least()}, now}
	e.cfg.Handler.LinkDown(now, l.peer.id)
}

// unmapped gives an IPv4 address one spelling, whatever socket it came from.
func unmapped(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }
