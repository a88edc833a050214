package server

import (
	"sync/atomic"
	"time"

	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
)

// A connection outruns its share if it keeps sending more than is saved, without waiting for answers. Its excess is then refused at once.
//
// Replies keep their order, so a refusal waits for any admitted write ahead of it. A node's outrunning connections therefore
// work in shifts: as few as can fill its allowance have writes admitted, and the others rest. See journal/decisions/admission.md.
const shortestShift, longestRest = 250 * time.Millisecond, time.Second

// A rota is what those connections share.
type rota struct {
	newest   atomic.Int64 // the ID of the last to begin a shift. It does not rest, so one is always at work
	fullAt   atomic.Int64 // when there was last no call for another
	restedAt atomic.Int64 // when one last began to rest
}

// A runner is one connection's part of that.
type runner struct {
	savedAt   time.Duration
	stall     time.Duration // the longest recent time with no write saved. It fades as fast as a backlog should drain
	until     time.Duration
	rests     bool
	changedAt time.Duration // from rest to work, or back
}

func (c *conn) outruns() bool { return c.now < c.runner.until && !c.slowable() }

// noteFate tells a client that outruns its share from a long pipeline, or the backlog of a stall. Those end, and are then worth the wait.
// So input must have kept piling up behind a write for half its time, beyond any recent stall. A keeper's word of an overload spares that wait.
func (c *conn) noteFate(k *call, o *order.Outcome) {
	r, hold := &c.runner, c.server.hold
	gap := c.now - max(r.savedAt, c.began)
	if o.Fate == order.Saved {
		r.stall, r.savedAt = min(max(r.stall-gap/4, gap), hold), c.now
	}
	sending := c.heard - k.arrived
	piles := len(c.pieces) > 0 && sending > hold/2+max(r.stall, gap)
	if (piles || o.Reason.Code == refusal.TooFast && sending > briefBurst && c.server.backend.Allowance().Overloaded) && c.blockedAt == 0 {
		r.until = c.now + hold
	}
}

// unstartedFor is how far the connection is behind with starting its writes, of which k is the next. It shows a node that is short of processor time.
func (c *conn) unstartedFor(k *call) time.Duration {
	if c.passed < len(c.queue) {
		k = &c.queue[c.passed]
	}
	return c.now - k.arrived
}

// shedsExcess reports whether to refuse an outrunning connection's write.
func (c *conn) shedsExcess(k *call) bool {
	a, p, r := &c.server.admission, &c.portion, &c.runner
	// They come and go one at a time, or all would answer the same sign.
	past := func(at *atomic.Int64) bool {
		return c.now-time.Duration(at.Load()) > shortestShift/time.Duration(a.heavy.Load()+1)
	}
	if r.rests {
		if !past(&a.fullAt) && c.now-r.changedAt < longestRest {
			return true
		}
		r.rests, r.changedAt = false, c.now
		a.newest.Store(c.id)
		a.fullAt.Store(int64(c.now))
	}
	open, starved := int(a.open.Load())+p.open-p.told, p.open > 0 && c.unstartedFor(k) > oneGo
	if starved || open > p.allowed*3/4 {
		a.fullAt.Store(int64(c.now))
	}
	if !starved && (open <= p.allowed || p.open <= p.limit/2) {
		return false
	}
	r.until = c.now + c.server.hold
	if c.now-r.changedAt > shortestShift && a.newest.Load() != c.id && past(&a.restedAt) {
		r.rests, r.changedAt = true, c.now
		a.restedAt.Store(int64(c.now))
	}
	return true
}
