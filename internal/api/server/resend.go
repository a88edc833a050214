package server

import (
	"net"
	"time"

	"github.com/zeebo/xxh3"

	"atoll/internal/api/guard"
)

// After a fault, a client sends its unanswered increments again on another connection. The guard says which may be such.
const (
	// resentID is never settled: the node cannot tell which attempt its app means.
	resentID  = "w:resent"
	errResent = "UNCERTAIN " + resentID + " it may be a resend"
)

func machineOf(addr net.Addr) uint64 {
	if tcp, ok := addr.(*net.TCPAddr); ok {
		return xxh3.Hash(tcp.IP.To16()) | 1
	}
	return 0
}

// repeats takes in an increment, and reports whether an earlier attempt may have had it.
func (c *conn) repeats(k *call) (doubted bool) {
	if c.machine == 0 || !c.authed {
		return false
	}
	if c.trail == nil {
		c.trail = c.server.resends.Follow(c.sock, c.machine)
		c.sock.trail.Store(c.trail)
	}
	if c.late() {
		c.judgeResend(true) // it needs them all in the queue
	}
	k.increment, doubted = c.trail.Add(k.args, c.now)
	if c.increments = k.increment; c.hungUp || c.sock.ended.Load() {
		c.trail.HungUp(c.now)
	}
	return doubted
}

// judgeResend refuses those of the waiting increments that are a resend, once that can be told.
func (c *conn) judgeResend(must bool) {
	if !c.trail.Holds(c.increments) {
		return
	}
	unparsed := !c.in.Idle() || len(c.pieces) > 0 || c.sock.unreadInput() > 0
	doubtedTo := c.trail.Judge(c.now, unparsed, must || c.exhausted || c.paused)
	if c.trail.Holds(c.increments) {
		c.wakeBy(c.now + farewellPoll)
	}
	for i := c.passed; i < len(c.queue); i++ {
		if k := &c.queue[i]; k.is(write) && k.increment != 0 && k.increment <= doubtedTo {
			k.refusal = errResent
		}
	}
}

// awaitsJudgement reports whether k, a write, may be part of a resend.
func (c *conn) awaitsJudgement(k *call) bool { return k.increment != 0 && c.trail.Holds(k.increment) }

// endTrail comes just before a socket is closed, on any goroutine.
func (c *conn) endTrail(trail *guard.Trail) { trail.End(c.server.backend.Now(), c.stopping.Load()) }

// logIncrements returns once a kill would leave a request's increments in doubt. It reports false while settle does.
func (c *conn) logIncrements(f *flight) bool {
	s := c.server
	s.starting.Lock()
	settled := c.settle(f)
	if s.starting.Unlock(); !settled || f.increment == 0 { // settle may have refused them
		return settled
	}
	s.poller.logging.Add(1)
	defer s.poller.logging.Add(-1)
	// On a cache each write is a request, and a pipeline would wait for the log at every increment.
	if c.logged = min(c.increments, f.increment+requestOps); s.backend.Store() != nil || c.trail.Holds(c.logged) {
		c.logged = f.increment
	}
	c.trail.Start(c.logged, c.now, c.sock.ringFn)
	for began := time.Now(); c.trail.AwaitsLog(time.Since(began)); {
		c.sock.standAside(guard.LogWait - time.Since(began))
	}
	return true
}
