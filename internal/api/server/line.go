package server

import (
	"slices"
	"sync/atomic"
	"time"

	"atoll/internal/api/guard"
)

// linePatience bounds the wait for a connection that is slow to take its turn. An increment's can last for guard.LogWait.
const linePatience = 2 * guard.LogWait

// A place is one arrival of input, in the poller's line. An app may write a key on a second connection before the
// first has answered, and turns on different goroutines run in any order. So a write first waits for the
// connections of its machine whose input came earlier.
type place struct {
	sock  *socket
	input uint64    // its number on that socket
	until time.Time // set by the first that waits for it
}

// A line has the places in the order of their arrival. Thousands can be in it, so no write may walk it all.
type line struct {
	places  []place
	passed  int // nobody need wait for so many at its front
	dropped int // places, since the start
}

// A standing is a socket's part in the line.
type standing struct {
	machine uint64        // see conn
	inputs  atomic.Uint64 // arrivals that the poller has seen
	served  atomic.Uint64 // those that have had their turn
	ended   atomic.Bool   // the last of them was the end of the input
	absent  atomic.Bool   // see leave
	wrote   bool          // its last input had a write

	followed atomic.Bool
	// These are under the poller's lock.
	followers []*socket // wait for it
	// None of its places that are still to be served is nearer the front than this, less the line's dropped.
	leastPlace int
}

func (p place) over() bool { return p.sock.served.Load() >= p.input }

func (p *Poller) joinLine(s *socket, ended bool) {
	if ended {
		s.ended.Store(true)
	}
	if input := s.inputs.Add(1); ended || !s.absent.Load() {
		if s.served.Load() == input-1 {
			s.leastPlace = p.line.dropped + len(p.line.places)
		}
		p.line.places = append(p.line.places, place{sock: s, input: input})
	}
}

func (l *line) shorten() {
	before := len(l.places)
	l.places = slices.DeleteFunc(l.places, place.over)
	l.dropped, l.passed = l.dropped+before-len(l.places), max(l.passed-before+len(l.places), 0)
}

// leaveLine says that the arrivals up to a number have had their turn.
func (s *socket) leaveLine(input uint64) {
	if input <= s.served.Load() {
		return
	}
	if s.served.Store(input); s.followed.Load() {
		s.poller.mu.Lock()
		s.poller.callFollowers(s)
		s.poller.mu.Unlock()
		s.poller.ring()
	}
}

// callFollowers has those that wait for s look again. The caller holds the lock, and rings afterwards.
func (p *Poller) callFollowers(s *socket) {
	for _, follower := range s.followers {
		if follower.claim() {
			p.queueLocked(follower)
		}
	}
	clear(s.followers)
	s.followers = s.followers[:0]
	s.followed.Store(false)
}

// awaitTurn returns once a write may start. Only the first command of a pipeline surely came at its
// connection's place. A later one may have been sent after the app closed another connection, so those go first.
func (c *conn) awaitTurn(sent *sending) {
	s, p := c.sock, c.sock.poller
	if s.wrote = true; !sent.first {
		p.pollAfter(c.now, c.server.backend.Now())
		p.advanceEnded(s, sent.Machine)
	}
	for {
		ahead, found := p.follow(s, sent.Machine)
		if !found {
			return
		}
		if !ahead.over() {
			s.standAside(time.Until(ahead.until))
		}
	}
}

// placeOf gives the first that is still to be served, or -1.
func (l *line) placeOf(s *socket) int {
	i := max(s.leastPlace-l.dropped, 0)
	for i < len(l.places) && (l.places[i].sock != s || l.places[i].over()) {
		i++
	}
	if s.leastPlace = l.dropped + i; i == len(l.places) {
		return -1
	}
	return i
}

// advanceEnded puts a machine's closed connections ahead of an open one.
func (p *Poller) advanceEnded(s *socket, machine uint64) {
	p.mu.Lock()
	places, own, moved := p.line.places, p.line.placeOf(s), false
	for i := own + 1; own >= 0 && i < len(places) && !s.ended.Load(); i++ {
		if at := places[i]; at.sock.machine == machine && at.sock.ended.Load() {
			for _, passed := range places[own:i] {
				p.callFollowers(passed.sock)
			}
			copy(places[own+1:], places[own:i])
			places[own], moved, at.sock.leastPlace, p.line.passed = at, true, 0, min(p.line.passed, own)
			own++
		}
	}
	if p.mu.Unlock(); moved {
		p.ring()
	}
}

// follow finds the nearest place that s must wait for, and has that call it. With no place of its own, s waits only for closed connections.
func (p *Poller) follow(s *socket, machine uint64) (_ place, found bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := &p.line
	before, own := l.places, l.placeOf(s)
	if own >= 0 {
		before = before[:own]
	}
	var now time.Time // most writes need no clock
	isPast := func(at *place) bool {
		if at.over() {
			return true
		} else if now.IsZero() {
			now = time.Now()
		}
		return !at.until.IsZero() && !now.Before(at.until)
	}
	for l.passed < len(before) && isPast(&before[l.passed]) {
		l.passed++
	}
	for i := len(before) - 1; i >= l.passed; i-- {
		at := &before[i]
		if at.sock.machine != machine || own < 0 && !at.sock.ended.Load() || isPast(at) {
			continue
		}
		if at.until.IsZero() {
			at.until = now.Add(linePatience)
		}
		at.sock.followers = append(at.sock.followers, s)
		at.sock.followed.Store(true)
		return *at, true
	}
	return place{}, false
}
