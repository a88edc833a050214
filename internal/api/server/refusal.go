package server

import (
	"slices"
	"strings"
	"time"

	"atoll/internal/island/order"
)

// Some clients send all of a pipeline again if its first reply starts with
// "TRYAGAIN ". Unless that is surely harmless, the reply is the word alone.
const refusedInPart = "TRYAGAIN"

const (
	// Buffers and packets cut a pipeline into larger parts than this, so less is all of one.
	wholeBytes = 512
	// The next part comes within this time, even if it was lost once.
	nextPartWait = 250 * time.Millisecond
)

// refuse answers k with an error, or leaves it in k if its wording must wait.
func (c *conn) refuse(k *call, message string) {
	if k.replayable && strings.HasPrefix(message, "TRYAGAIN ") {
		switch due := c.heard + nextPartWait; {
		case c.writeMayFollow():
			message = refusedInPart
		case c.received < wholeBytes || c.now >= due || c.hungUp:
		case due > k.arrived+c.server.backstop:
			message = refusedInPart
		default:
			k.refusal, k.flight, k.unworded = message, nil, true
			c.wakeBy(due)
			return
		}
	}
	c.out.Error(message)
}

// writeMayFollow reports whether a write or a message behind the front call may take effect, read or not.
// Of a long pipeline of writes, more may always be on its way.
func (c *conn) writeMayFollow() bool {
	return !c.in.Idle() || len(c.pieces) > 0 || c.sock.unreadInput() > 0 || slices.ContainsFunc(c.queue[1:], func(k call) bool {
		if k.cmd == nil || k.cmd.kind != write {
			return k.run != nil || k.is(plain) && (k.cmd.asks != nil || k.cmd.asksInside)
		}
		return c.received >= wholeBytes || k.refusal == errResent || k.refusal == "" && (k.flight == nil || !k.flight.refused())
	})
}

// awaitsFollowers reports whether the wording of k's refusal rests on writes that are still in flight.
func (c *conn) awaitsFollowers(k *call) bool {
	return k.replayable && k.flight.refused() && c.received < wholeBytes &&
		slices.ContainsFunc(c.queue, func(k call) bool { return k.flight != nil && !k.flight.landed.Load() })
}

func (f *flight) refused() bool { return f.landed.Load() && f.outcome.Fate == order.Refused }
