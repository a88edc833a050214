package server

import (
	"hash/maphash"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A client that runs out of time while it sends a pipeline, or reads the replies, closes its
// connection and sends it all again on another. No answer can stop that, since it is not reading.
// So the node remembers how an abandoned pipeline began, and how many increments it had. When
// the same machine begins alike and sends as much, that many increments do not run.
//
// They get UNCERTAIN, which is true of a resend and also of a new pipeline that only looks like one.

const (
	// resentID is never settled: the node cannot tell which attempt its app means.
	resentID  = "w:resent"
	errResent = "UNCERTAIN " + resentID + " it may be a resend"

	resendWindow = 15 * time.Second // longer than stock clients wait between attempts
	maxStarts    = 512              // of a connection
	maxAbandoned = 16 << 10         // starts, of all connections
)

// An outset is a place where a pipeline may have started: the connection owed no reply.
// A client that sends more slowly than the node answers makes many in one pipeline.
type outset struct {
	key               uint64 // of the client's address, and the first bytes
	at                time.Duration
	bytes, increments int64 // that came before
}

// A trail is what a connection would leave behind for a resend.
type trail struct {
	machine    uint64 // a hash of the client's address; 0 inside the process, where nothing resends
	starts     []outset
	bytes      int64
	increments int64
	countedTo  int64    // increments that had come when one last may have taken effect
	slow       *attempt // stands for the last start, once that is old
	left       *attempt // once the client has left
	suspect    bool     // the last start may be a resend, and is not parsed until that is known
	resent     uint64   // the key of a start that was one
	doubted    int64    // increments that are yet to get errResent
}

// An attempt is a pipeline that a client has abandoned, or may soon.
type attempt struct {
	sock   *socket  // while its connection has not seen the client leave
	starts []outset // with the bytes and increments that came after each
}

// attempts are found by the keys of their starts.
type attempts struct {
	open, abandoned atomic.Int32 // starts

	mu    sync.Mutex
	byKey map[uint64][]*attempt
}

func machineOf(addr net.Addr) uint64 {
	if tcp, ok := addr.(*net.TCPAddr); ok {
		return hashKey(tcp.IP) | 1
	}
	return 0
}

// leastTimeout is how long a client must have waited for its leaving to be a timeout.
func (s *Server) leastTimeout() time.Duration { return s.hold / 4 }

// noteStart takes the first input after the connection has answered all that came.
func (c *conn) noteStart(first []byte) {
	if c.machine == 0 {
		return
	}
	all := &c.server.attempts
	all.remove(&c.slow)
	before := c.bytes - int64(len(first))
	if last := len(c.starts) - 1; last >= 0 && (before-c.starts[last].bytes < wholeBytes || c.now-c.heard > c.server.cfg.Timeout) {
		c.starts, c.resent, c.doubted = c.starts[:0], 0, 0 // that pipeline has ended
	} else if len(c.starts) == maxStarts {
		c.starts = slices.Delete(c.starts, 1, maxStarts/4)
	}
	key := maphash.Bytes(keySeed, first[:min(len(first), wholeBytes)]) * c.machine
	c.starts = append(c.starts, outset{key, c.now, before, c.increments})
	if c.authed && c.doubted == 0 && (all.abandoned.Load() > 0 || len(first) >= wholeBytes && all.open.Load() > 0) {
		c.suspect = all.expects(key)
	}
}

// awaitsResend reports whether more input must come before it is known if this is a resend.
func (c *conn) awaitsResend() bool {
	if !c.suspect {
		return false
	}
	s, limit := c.starts[len(c.starts)-1], c.server.hold/2
	final := c.now >= s.at+limit || !c.hasRoom()
	sending := !c.exhausted && c.now-c.heard < limit/2
	if c.doubted, c.suspect = c.server.attempts.claim(s.key, c.bytes-s.bytes, final, sending); c.suspect {
		c.wakeBy(c.now + farewellPoll)
	} else if c.doubted > 0 {
		c.resent, c.countedTo = s.key, c.increments+c.doubted
	}
	return c.suspect
}

// repeats counts an increment, and reports whether an earlier attempt may have had it.
func (c *conn) repeats() bool {
	if c.increments++; c.doubted == 0 {
		return false
	}
	c.doubted--
	return true
}

// watchAttempt lets a resend find this connection's pipeline, if its client leaves without the replies.
func (c *conn) watchAttempt() {
	if len(c.starts) == 0 || c.countedTo <= c.starts[0].increments {
		return
	}
	all, last := &c.server.attempts, c.starts[len(c.starts)-1]
	unanswered := len(c.queue) > 0 || c.paused || !c.in.Idle()
	switch {
	case c.sock.broken.Load() && (unanswered || c.bytes-last.bytes >= wholeBytes || len(c.starts) > 1):
		c.abandon()
	case c.stayed:
		all.remove(&c.left)
	case c.hungUp && unanswered:
		c.abandon()
	case c.slow == nil && c.now-last.at > c.server.leastTimeout():
		c.slow = &attempt{sock: c.sock, starts: []outset{last}}
		all.add(c.slow)
	}
}

func (c *conn) abandon() {
	if c.left != nil {
		return
	}
	if !c.sock.broken.Load() {
		c.countedTo = max(c.countedTo, c.increments) // one more may start; see mayHaveLeft
	}
	c.left = new(attempt)
	for _, s := range c.starts {
		if s.increments < c.countedTo && (c.now-s.at > c.server.leastTimeout() || s.key == c.resent) {
			c.left.starts = append(c.left.starts, outset{key: s.key, bytes: c.bytes - s.bytes, increments: c.countedTo - s.increments})
		}
	}
	c.server.attempts.add(c.left)
	c.server.attempts.remove(&c.slow)
}

func (t *attempts) counter(a *attempt) *atomic.Int32 {
	if a.sock != nil {
		return &t.open
	}
	return &t.abandoned
}

func (t *attempts) add(a *attempt) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if a.sock == nil && t.abandoned.Load() > maxAbandoned {
		a.starts = a.starts[:min(len(a.starts), 1)]
	}
	if t.byKey == nil {
		t.byKey = map[uint64][]*attempt{}
	}
	for _, s := range a.starts {
		if !slices.Contains(t.byKey[s.key], a) {
			t.byKey[s.key] = append(t.byKey[s.key], a)
		}
	}
	t.counter(a).Add(int32(len(a.starts)))
	if a.sock == nil && len(a.starts) > 0 {
		time.AfterFunc(resendWindow, func() { t.remove(&a) })
	}
}

// remove forgets *a, if there is one.
func (t *attempts) remove(a **attempt) {
	if *a != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.removeLocked(*a)
		*a = nil
	}
}

func (t *attempts) removeLocked(a *attempt) {
	for _, s := range a.starts {
		if t.byKey[s.key] = slices.DeleteFunc(t.byKey[s.key], func(b *attempt) bool { return a == b }); len(t.byKey[s.key]) == 0 {
			delete(t.byKey, s.key)
		}
	}
	t.counter(a).Add(-int32(len(a.starts)))
	a.starts = nil
}

// ending reports that a's client has left, and its busy connection has yet to see that.
func (a *attempt) ending() bool { return a.sock != nil && a.sock.reset() }

func (t *attempts) expects(key uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.byKey[key], func(a *attempt) bool { return a.sock == nil || a.ending() })
}

// claim takes the attempt that a pipeline of so many bytes repeats, and gives its increments.
// Unless this is the final look, it may ask for a wait. A client that is still sending by then is taken to have more.
func (t *attempts) claim(key uint64, bytes int64, final, sending bool) (increments int64, wait bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var best *attempt
	for _, a := range t.byKey[key] {
		wait = wait || a.ending()
		for _, s := range a.starts {
			switch {
			case a.sock != nil || s.key != key:
			case s.bytes > bytes && !(final && sending):
				if wait = true; best == nil {
					best = a // so that it holds up no other pipeline
				}
			case s.increments > increments:
				best, increments = a, s.increments
			}
		}
	}
	if wait && !final {
		return 0, true
	}
	if best != nil {
		t.removeLocked(best)
	}
	return increments, false
}
