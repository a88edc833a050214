package server

import (
	"sync/atomic"

	"atoll/internal/island/fresh"
	"atoll/internal/role/cache"
)

// A client that reconnects may have written, or read, on another node a moment ago. With no token
// it cannot say what, so its first read waits until this node has all that was saved before it came.
type arrival struct {
	spared   bool // it has brought a token that has seen something
	asked    bool
	caughtUp *atomic.Bool // an HTTP connection's requests share one
}

// awaitsProof reports whether a read must wait for that. Half of its time is left for the read itself.
func (c *conn) awaitsProof(k *call) bool {
	b, a := c.server.backend, &c.firstRead
	until := min(c.opened+fresh.MaxAge-cache.LeaseMargin, k.arrived+c.server.hold/2)
	if a.spared || c.now >= until {
		return false
	}
	if a.caughtUp == nil {
		a.caughtUp = new(atomic.Bool)
		if caller := c.caller(); caller != nil {
			a.caughtUp = &caller.caughtUp
		}
	}
	if a.caughtUp.Load() || b.Store() != nil && !b.Fresh(c.now+cache.LeaseMargin) {
		return false
	}
	if !a.asked {
		a.asked = true
		b.CatchUp(c.opened, func() {
			a.caughtUp.Store(true)
			c.sock.wake()
		})
	}
	c.wakeBy(min(c.now+cache.LeaseMargin/2, until))
	return !a.caughtUp.Load()
}
