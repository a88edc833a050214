package server

import (
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/phrase"
	"atoll/internal/data/refusal"
)

// A want is what a held command waits for.
type want struct {
	fresh, intact bool
	token         frontier.Frontier
	tornAt        *uint64 // the mark at which its keys were out of step, if they were
}

// refuseOrHold deals with a call that the node cannot serve now. It holds the
// call while there is time and hope, and reports whether it has refused it.
func (c *conn) refuseOrHold(k *call, code string) bool {
	patience, reason := c.server.hold, noProof
	atomic := k.is(read) && k.atomic()
	if atomic && c.server.backend.Fresh(c.now) {
		reason = "this node is " + phrase.FillingGap + " in its data, so it can only read one key at a time"
	}
	if !c.holdsToken() {
		patience, reason = min(patience, tokenWait), "this session has seen more than this node holds"
	}
	if c.server.backend.Hopeless() {
		reason = "this node is alone"
	} else if c.now < k.arrived+patience {
		c.timer = k.arrived + patience
		c.server.wakeWhen(c, want{fresh: k.cmd.kind == read, intact: atomic, token: c.brought})
		return false
	}
	c.fail(k, code+reason)
	return true
}

// wakeWhen has c woken once w is settled, even if that has just happened.
func (s *Server) wakeWhen(c *conn, w want) {
	s.mu.Lock()
	s.held[c] = w
	s.anyHeld.Store(true)
	s.mu.Unlock()
	if s.settled(w, c.now) {
		c.sock.wake()
	}
}

// Changed wakes the connections whose held command can now be answered. Call it
// whenever Fresh, Intact, Held, Store or Hopeless may have changed. It is cheap if none waits.
// A long gap between calls counts as a stall of the process.
func (s *Server) Changed(now time.Duration) {
	s.noteFreeze(now)
	s.pulse.Beat(now)
	s.resends.Tick(now)
	if !s.anyHeld.Load() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for c, w := range s.held {
		if s.settled(w, now) {
			delete(s.held, c)
			c.sock.wake()
		}
	}
	s.anyHeld.Store(len(s.held) > 0)
}

func (s *Server) settled(w want, now time.Duration) bool {
	mark, intact := s.backend.Intact()
	intact = intact && (w.tornAt == nil || mark != *w.tornAt)
	return s.backend.Hopeless() || s.backend.Store() == nil ||
		(!w.fresh || s.backend.Fresh(now)) && (!w.intact || intact) && s.backend.Held().Covers(w.token)
}

// refuseOrHoldTorn is refuseOrHold for keys that are out of step at a mark.
func (c *conn) refuseOrHoldTorn(k *call, mending bool, mark uint64) bool {
	if until := k.arrived + c.server.hold; mending && c.now < until && !c.server.backend.Hopeless() {
		c.timer = until
		c.server.wakeWhen(c, want{intact: true, tornAt: &mark})
		return false
	}
	c.fail(k, refusal.Of(refusal.OutOfStep).OfRead())
	return true
}
