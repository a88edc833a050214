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

// A standing is a socket's part in the line.
type standing struct {
	machine uint64        // see conn
	inputs  atomic.Uint64 // arrivals that the poller has seen
	served  atomic.Uint64 // those that have had their turn
	ended   atomic.Bool   // the last of them was the end of the input
	absent  atomic.Bool   // see leave
	wrote   bool          // its last input had a write

	followers []*socket // wait for it; under the poller's lock
	followed  atomic.Bool
}

func (p place) over() bool { return p.sock.served.Load() >= p.input }

func (p *Poller) joinLine(s *socket, ended bool) {
	if ended {
		s.ended.Store(true)
	}
	if input := s.inputs.Add(1); ended || !s.absent.Load() {
		p.line = append(p.line, place{sock: s, input: input})
	}
}

func (p *Poller) shortenLine() { p.line = slices.DeleteFunc(p.line, place.over) }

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

func (p *Poller) placeOf(s *socket) int {
	return slices.IndexFunc(p.line, func(at place) bool { return at.sock == s && !at.over() })
}

// advanceEnded puts a machine's closed connections ahead of an open one.
func (p *Poller) advanceEnded(s *socket, machine uint64) {
	p.mu.Lock()
	own, moved := p.placeOf(s), false
	for i := own + 1; own >= 0 && i < len(p.line) && !s.ended.Load(); i++ {
		if at := p.line[i]; at.sock.machine == machine && at.sock.ended.Load() {
			for _, passed := range p.line[own:i] {
				p.callFollowers(passed.sock)
			}
			copy(p.line[own+1:], p.line[own:i])
			p.line[own], moved = at, true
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
	before, own := p.line, p.placeOf(s)
	if own >= 0 {
		before = before[:own]
	}
	for i := range slices.Backward(before) {
		at := &before[i]
		if at.sock.machine != machine || at.over() || own < 0 && !at.sock.ended.Load() {
			continue
		}
		if at.until.IsZero() {
			at.until = time.Now().Add(linePatience)
		}
		if time.Until(at.until) > 0 {
			at.sock.followers = append(at.sock.followers, s)
			at.sock.followed.Store(true)
			return *at, true
		}
	}
	return place{}, false
}
