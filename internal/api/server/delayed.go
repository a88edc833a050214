package server

import (
	"slices"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/session"
)

// A write can wait in its node, behind its pipeline or through a brief pause, until its app has left and has saved
// the next on another node. Only the host sees both, so it is told when such a write was sent.

// noteDelay finds out whether a request that has waited has lost its client. It reports false for up to a round trip.
func (c *conn) noteDelay(f *flight, now time.Duration) bool {
	if now-f.sent.quietSince < briefBurst || c.justSeenOpen(now) || !c.mayHaveLeft(f) || now-c.sentBy(f) < briefBurst || c.cannotBegin(f) {
		return true
	}
	stays, sure := c.stays(f, false)
	if f.gone = sure && !stays; sure {
		return true
	}
	if c.askedUntil == 0 {
		if len(c.out.Buf) > 0 && c.sock.unsent() == 0 { // these replies are the question, and the round trip starts when they leave
			return false
		}
		c.askedUntil = c.server.backend.Now() + f.sent.sock.ackNow() + farewellPoll
	}
	return now >= c.askedUntil
}

// justSeenOpen has the poller ask about all connections at once, where each would otherwise ask about itself.
func (c *conn) justSeenOpen(now time.Duration) bool {
	if c.hungUp || c.unheard || c.caller() != nil {
		return false
	}
	c.server.poller.pollAfter(now-farewellPoll, now)
	return !c.sock.ended.Load()
}

// readAll reports that no close can be waiting behind input; see unheard.
func (c *conn) readAll() bool {
	return c.received < leastWindow && c.drained && c.sock.inputs.Load() == c.sock.taken
}

// sentBy asks the kernel, since the process may have stood still before it read the request.
func (c *conn) sentBy(f *flight) time.Duration {
	const longestTick = 4 * time.Millisecond // of the kernel's clock, as a rule
	now := c.server.backend.Now()
	return min(f.sent.by, now-time.Duration(f.sent.sock.info().Last_data_recv)*time.Millisecond+longestTick)
}

// turnOf is that of a request that is starting. One with an ID is left as it is, since its answer is kept for a retry.
func (c *conn) turnOf(f *flight) session.Turn {
	turn := c.turn(f.request.Ops)
	if f.gone && turn.Session == 0 && !slices.ContainsFunc(f.request.Ops, func(op record.Op) bool { return op.Kind == record.Guard }) {
		turn.Since = c.server.backend.MeshTime(c.sentBy(f))
	}
	return turn
}
