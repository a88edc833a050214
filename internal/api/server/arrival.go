package server

import (
	"sync/atomic"
	"time"

	"atoll/internal/data/refusal"
	"atoll/internal/island/fresh"
)

const (
	noProof = "this node has no recent proof that its data is fresh"
	// aloneCheck is how often a first read looks whether waiting is still of use.
	aloneCheck = 100 * time.Millisecond
)

// A client that reconnects may have written, or read, on another node a moment ago. With no token
// it cannot say what, so its first read waits until this node has all that was saved before it came.
type arrival struct {
	spared   bool // it has brought a token that has seen something
	asked    bool
	caughtUp *atomic.Bool // an HTTP connection's requests share one
}

// awaitsProof reports whether a read must wait for that. One that runs out of time gets a refusal.
// Once the connection is as old as a lease, every fresh read has it.
func (c *conn) awaitsProof(k *call) bool {
	b, a := c.server.backend, &c.firstRead
	if a.spared || c.now >= c.opened+fresh.MaxAge {
		return false
	}
	if a.caughtUp == nil {
		a.caughtUp = new(atomic.Bool)
		if caller := c.caller(); caller != nil {
			a.caughtUp = &caller.caughtUp
		}
	}
	if a.caughtUp.Load() {
		return false
	}
	if !a.asked {
		a.asked = true
		b.CatchUp(c.opened, func() {
			a.caughtUp.Store(true)
			c.sock.wake()
		})
	}
	switch deadline := k.arrived + c.server.hold; {
	case a.caughtUp.Load():
		return false
	case b.Hopeless():
		k.refusal = refusal.Of(refusal.Alone).OfRead()
	case c.now >= deadline:
		k.refusal = "STALE " + noProof
	default:
		c.wakeBy(min(c.now+aloneCheck, deadline))
		return true
	}
	c.sock.wake()
	return true
}
