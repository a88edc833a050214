package server

import (
	"slices"
	"strings"

	"atoll/internal/order"
)

// replayingLibrary starts the name that go-redis gives in CLIENT SETINFO. When a
// pipeline's first reply starts with "TRYAGAIN ", it sends all of the pipeline again.
const replayingLibrary = "go-redis"

// refuse answers k with an error. A refusal must not make the client repeat a
// later write that takes effect, so it then starts with "TRYAGAIN:" instead.
func (c *conn) refuse(k *call, message string) {
	if reason, ok := strings.CutPrefix(message, "TRYAGAIN "); ok && k.replayable && c.writeMayFollow() {
		message = "TRYAGAIN: " + reason
	}
	c.out.Error(message)
}

// writeMayFollow reports whether a write behind the front call may take effect, parsed or not.
func (c *conn) writeMayFollow() bool {
	return !c.in.Idle() || c.sock.hasInput() || slices.ContainsFunc(c.queue[1:], func(k call) bool {
		return k.is(write) && (k.flight == nil || !k.flight.refused())
	})
}

// awaitsFollowers reports whether the wording of k's refusal rests on writes that are still in flight.
func (c *conn) awaitsFollowers(k *call) bool {
	return k.replayable && k.flight.refused() &&
		slices.ContainsFunc(c.queue, func(k call) bool { return k.flight != nil && !k.flight.landed.Load() })
}

func (f *flight) refused() bool { return f.landed.Load() && f.outcome.Fate == order.Refused }
