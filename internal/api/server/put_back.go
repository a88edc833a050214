package server

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// The mesh keeps what a blocked pop has taken until this node says that its client has it, or has it put back; see collection.Settlement.
// A move needs none of this, since its item is in a list. See journal/decisions/holds.md.

// A taker names a connection's pops to the hosts.
type taker struct{ id, calls uint64 }

func newTaker() taker { return taker{id: max(rand.Uint64(), 1)} }

// A popDoubt is of a try that may have taken members. Its client makes no other meanwhile.
type popDoubt struct {
	reply string // its UNCERTAIN
	until time.Duration
	keys  atomic.Int64 // for which no host has settled it
	lasts atomic.Bool
	wake  func()
}

// settleKey and last take a nil doubt too.
func (d *popDoubt) settleKey() {
	if d != nil && d.keys.Add(-1) == 0 {
		d.wake()
	}
}

func (d *popDoubt) last() {
	if d != nil {
		d.lasts.Store(true)
		d.wake()
	}
}

// checkPopper comes before a try is answered, and reports whether it may be. A client that has closed meanwhile gets nothing.
func (c *conn) checkPopper(k *call) (settled bool) {
	if !k.inLine {
		return true
	}
	if !c.blockedPop.hasTaken(k) || !c.mayHaveLeft(k.flight) {
		return true
	}
	stays, sure := c.stays(k.flight, false)
	if !sure && c.now < k.arrived+c.server.backstop {
		c.wakeBy(c.now + farewellPoll)
		return false
	}
	if !stays || !sure {
		c.sock.deaf.Store(true)
	}
	return true
}

// hasTaken reports whether a try has landed with members that are in no list now.
func (b *blockedPop) hasTaken(k *call) bool {
	f := k.flight
	return f != nil && f.landed.Load() && f.outcome.Fate == order.Saved && b.form != movedItem && (f.reordered ||
		slices.ContainsFunc(f.outcome.Results[k.first+bit(k.hasID()):k.end], func(r record.Result) bool { return r.Status == record.Applied }))
}

// mayHaveTaken is that, or a doubt of it.
func (b *blockedPop) mayHaveTaken(k *call) bool {
	return k.isInDoubt() && b.form != movedItem && !b.waiter.Looks || b.hasTaken(k)
}

func (k *call) hasID() bool { return k.flight.request.Ops[k.first].Kind == record.Guard }

func (k *call) isInDoubt() bool {
	f := k.flight
	return f != nil && f.started && (f.givenUp || !f.landed.Load() || f.outcome.Fate == order.Uncertain)
}

// settlement is a release of the last try.
func (b *blockedPop) settlement() collection.Settlement {
	return collection.Settlement{Try: b.waiter.Name(), Epoch: b.waiter.Epoch, Once: b.once}
}

// undoPop has all that the last try may have taken put back. A name takes only once, so later tries have another.
func (c *conn) undoPop() *popDoubt {
	b, doubt := c.blockedPop, &popDoubt{wake: c.sock.wake}
	doubt.keys.Store(int64(len(b.popper.keys)))
	c.server.settle(b.settlement(), doubt, b.popper.keys...)
	c.taker = newTaker()
	c.taker.calls++
	b.waiter.ID, b.waiter.Call = c.taker.id, c.taker.calls
	return doubt
}

// awaitsDoubt reports whether a waiting pop is still in doubt. If so, it says whether its client must now be told.
func (c *conn) awaitsDoubt() (inDoubt, tells bool) {
	b := c.blockedPop
	switch {
	case b == nil || b.doubt == nil:
		return false, false
	case b.doubt.keys.Load() == 0:
		b.doubt, b.hasSeen = nil, true // its members may be back
		return false, false
	case b.doubt.lasts.Load() || c.now >= b.doubt.until || c.hungUp || c.stopping.Load():
		c.blocking.refusal = b.doubt.reply
		return true, true
	}
	c.wakeBy(b.doubt.until)
	return true, false
}

// abandonPop is for a connection that ends before its pop is answered.
func (c *conn) abandonPop() {
	c.leaveLine(&c.queue[slices.IndexFunc(c.queue, func(k call) bool { return k.inLine })], true)
}
