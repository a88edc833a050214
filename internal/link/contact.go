package link

import (
	"net/netip"
	"slices"
	"time"
)

// The first signs that a peer is going, and that one is coming. With them the
// view looks for another way while a link's timeout still runs.

// maxKnocks bounds what anyone can make a node remember by sending probes.
const maxKnocks = 16

// A knock is a probe from an address that no link has, or a packet of a lost link that has found another path.
type knock struct {
	from netip.AddrPort
	at   time.Duration
}

// A lostLink is one to another site that has timed out.
type lostLink struct {
	index uint32
	addr  netip.AddrPort
}

// Contact tells of peers that are in reach, and not linked yet.
type Contact struct {
	// ProbedAt is when the last probe came that has not led to a link. Anyone can
	// send one, and its path may work only one way.
	ProbedAt time.Duration
	// Shaking is whether a handshake is under way.
	Shaking bool
}

// Contact reports the links that may be about to come up.
func (e *Endpoint) Contact(now time.Duration) (c Contact) {
	if n := len(e.knocks); n > 0 {
		c.ProbedAt = e.knocks[n-1].at
	}
	c.Shaking = len(e.attempts) > 0 || slices.ContainsFunc(e.pending, func(w *pending) bool { return now-w.began < patience(w.rtt) })
	return c
}

func (e *Endpoint) noteKnock(now time.Duration, from netip.AddrPort) {
	if slices.ContainsFunc(e.links, func(l *link) bool { return !l.dropped && l.paths.current.addr == from }) {
		return
	}
	if e.forgetKnock(from); len(e.knocks) == maxKnocks {
		e.knocks = slices.Delete(e.knocks, 0, 1)
	}
	e.knocks = append(e.knocks, knock{from, now})
}

func (e *Endpoint) noteLost(l *link) {
	if l.watch.far {
		e.lost = append(e.lost[max(0, len(e.lost)+1-maxKnocks):], lostLink{l.session.local, l.paths.current.addr})
	}
}

// noteStray takes a packet of a session that has ended here. Its sender may be slower to miss the link, and to probe.
func (e *Endpoint) noteStray(now time.Duration, from netip.AddrPort, index uint32) {
	if slices.ContainsFunc(e.lost, func(l lostLink) bool { return l.index == index && l.addr != from }) {
		e.noteKnock(now, from)
	}
}

func (e *Endpoint) forgetKnock(from netip.AddrPort) {
	e.knocks = slices.DeleteFunc(e.knocks, func(k knock) bool { return k.from == from })
}

// Quiet lists the peers in other sites that, at the last Step, had left half a
// search unanswered on every path. It is valid until the next Step.
func (e *Endpoint) Quiet() []string { return e.quiet }

func (l *link) quiet(now time.Duration) bool {
	w := &l.watch
	if w.rounds < failOverRounds || !w.far || w.elsewhereAt > w.searchAt {
		return false
	}
	// A peer that is still heard is most likely slow, so it gets the whole search.
	return now-w.searchAt > l.answerTime()+searchTime/4 && (w.heardAt < w.searchAt || w.rounds >= searchRounds)
}
