package server

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// The mesh keeps what a blocked pop has taken until this node says that its client has it, or has it put back; see collection.Taking.
// A move needs none of this, since its item is in a list. See journal/decisions/pops-keep-their-jobs.md.

const (
	// A question that a host cannot settle is put again after twice as long each time, and soon again in each new epoch.
	firstPause, longestPause = 100 * time.Millisecond, 10 * time.Minute
	// rollAnswers leave a host time to ask its island how the pop's epoch ended.
	rollAnswers = 3
)

// A taker names a connection's pops to the hosts.
type taker struct{ id, calls uint64 }

// takers has those of connections that have ended. They are used again, since each leaves a note on every keeper.
type takers struct {
	mu    sync.Mutex
	spare []taker
}

func (t *takers) get() taker {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.spare) == 0 {
		return taker{id: rand.Uint64()}
	}
	last := t.spare[len(t.spare)-1]
	t.spare = t.spare[:len(t.spare)-1]
	return last
}

func (t *takers) put(spare taker) {
	if spare.id != 0 {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.spare = append(t.spare, spare)
	}
}

// A popDoubt is of a try that may have taken members. Its client makes no other meanwhile.
type popDoubt struct {
	reply          string // its UNCERTAIN
	until          time.Duration
	settled, lasts atomic.Bool
}

// checkPopper comes before a try is answered, and reports whether it may be. A client that has closed meanwhile gets nothing.
func (c *conn) checkPopper(k *call) (settled bool) {
	if !k.inLine || !c.blockedPop.hasTaken(k) || !c.mayHaveLeft(k.flight) {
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

// handOn follows a reply with members. The connection's next try tells the host so, unless that is long in coming.
func (c *conn) handOn() {
	c.stopReceipt()
	b := c.blockedPop
	receipt := b.errand(collection.Waiter{ID: b.waiter.ID, Handed: b.waiter.Call, Errand: collection.Leave})[:1]
	c.handed, c.popReceipt = b.waiter.Call, time.AfterFunc(secondTry, func() { c.server.settle(receipt, new(popDoubt), func() {}) })
}

func (c *conn) stopReceipt() {
	if c.handed != 0 {
		c.popReceipt.Stop()
		c.handed = 0
	}
}

// undoPop has all that the last try may have taken put back. Later ones have another ID, so that the mesh keeps that one's note.
func (c *conn) undoPop() *popDoubt {
	b, doubt := c.blockedPop, new(popDoubt)
	w := b.waiter
	w.Errand = collection.GiveBack
	go c.server.settle(b.errand(w), doubt, c.sock.wake)
	c.taker, c.handed = c.server.takers.get(), 0
	c.taker.calls++
	b.waiter.ID, b.waiter.Call, b.waiter.Handed = c.taker.id, c.taker.calls, 0
	return doubt
}

// settle repeats an errand until a host has done it. The one that can may be in another island.
func (s *Server) settle(errand []record.Op, doubt *popDoubt, wake func()) {
	var epoch uint64
	var pause, dueAt time.Duration
	answers, outcome := 0, make(chan order.Outcome, 1)
	for end := s.backend.Now() + collection.TakingKept; !s.poller.closed.Load() && s.backend.Now() < end; time.Sleep(min(pause, secondTry)) {
		mesh := s.backend.Status()
		if mesh.Tag != epoch {
			epoch, pause, dueAt = mesh.Tag, 0, 0
		}
		if s.backend.Now() < dueAt {
			continue
		}
		s.send(slices.Clone(errand), func(o order.Outcome) { outcome <- o })
		o := <-outcome
		if slices.ContainsFunc(o.Results, func(r record.Result) bool { return o.Fate == order.Saved && r.Status == record.Applied }) {
			doubt.settled.Store(true)
			wake()
			return
		}
		if answers += bit(o.Fate == order.Saved); answers == rollAnswers {
			doubt.lasts.Store(true)
			wake()
		}
		if pause = min(cmp.Or(2*pause, firstPause), longestPause); o.Fate != order.Saved || mesh.Merging {
			pause = min(pause, secondTry/2)
		}
		dueAt = s.backend.Now() + pause
	}
}

// awaitsDoubt reports whether a waiting pop is still in doubt. If so, it says whether its client must now be told.
func (c *conn) awaitsDoubt() (inDoubt, tells bool) {
	b := c.blockedPop
	switch {
	case b == nil || b.doubt == nil:
		return false, false
	case b.doubt.settled.Load():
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
