package server

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"atoll/internal/api/watch"
	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// A blockedPop is what a connection knows of its pop that blocks, from the first try to the reply.
type blockedPop struct {
	pop
	popper
	waiter collection.Waiter
	until  time.Duration
	// filled has the keys that may have a member for it, by the notices and by its last try.
	filled  map[string]bool
	restsTo time.Duration // it makes no try of its own accord before this
	dueAt   time.Duration // it makes one then even if it is not first, or 0
}

// pops is a connection's part in the lines.
type pops struct {
	blockedPop      *blockedPop // nil unless such a pop has started
	popID, popCalls uint64
	// The Go client waits in short turns, and keeps its place through them.
	lastPlace  int64
	timedOutAt time.Duration
}

// secondTry is how long a client relies on those ahead of it, or on notices that have stopped.
const secondTry = time.Second

// joinLine comes before each try, and tells the host who is asking.
func (c *conn) joinLine(k *call, ops []record.Op) {
	if !k.inLine {
		k.inLine, c.blockedPop = true, c.newBlockedPop(k)
	}
	b := c.blockedPop
	if clear(b.filled); b.timeout != 0 {
		b.waiter.For = max(b.until-c.now, time.Millisecond)
	}
	ops = ops[bit(ops[0].Kind == record.Guard):]
	for i := range b.pop.keys {
		ops[i].Value = b.waiter.Append(ops[i].Value)
	}
	if b.dueAt = 0; c.blocking != nil {
		c.blocking.changed = false
	}
}

func (c *conn) newBlockedPop(k *call) *blockedPop {
	b := &blockedPop{filled: map[string]bool{}, until: math.MaxInt64}
	if b.pop, _ = k.cmd.pops(k.args); b.timeout != 0 {
		b.until = k.arrived + b.timeout
	}
	for _, key := range b.pop.keys {
		b.popper.keys = append(b.popper.keys, popKey{b.query.Type, string(key)})
	}
	if c.ceiling == 0 || c.timedOutAt == 0 || c.now > c.timedOutAt+secondTry {
		c.lastPlace = 0
	}
	c.popID, c.popCalls, c.timedOutAt = cmp.Or(c.popID, rand.Uint64()), c.popCalls+1, 0
	b.waiter, b.wake = collection.Waiter{ID: c.popID, Call: c.popCalls, Since: c.lastPlace}, c.sock.wake
	return b
}

// noteTry takes the results of one that was saved, and the place of the key that has served it, or -1.
func (c *conn) noteTry(p *pop, results []record.Result, served int) {
	b := c.blockedPop
	if c.attempt.served = served >= 0; c.attempt.served {
		c.server.popLines.call(&b.popper, b.popper.keys[served], results[served].Number)
		return
	}
	b.waiter.Since, c.lastPlace = results[0].Number, results[0].Number
	c.awaitMembers()
	for i, key := range p.keys {
		if results[i].Existed { // its members are kept for others, who may not come
			b.filled[string(key)], b.restsTo = true, c.now+lagRetry
		}
	}
}

func (c *conn) awaitMembers() {
	b := c.blockedPop
	c.server.popLines.join(&b.popper, cmp.Or(b.waiter.Since, math.MaxInt64))
	b.called.Store(false)
	b.waiter.Again, b.restsTo = true, 0
	c.awaitChange(b.pop.keys, b.until, math.MaxInt64)
}

// waitOutRefusal takes back a TRYAGAIN, unless the node is alone. The client gets it if its time runs out before a try is saved.
func (c *conn) waitOutRefusal(k *call) {
	reply := c.out.Buf[c.attempt.start:]
	if !bytes.HasPrefix(reply, []byte("-TRYAGAIN")) || c.begun != 0 || c.server.backend.Hopeless() || !c.holdsToken() {
		return
	}
	c.awaitMembers()
	c.blocking.refusal, k.refusal = string(bytes.TrimSpace(reply[1:])), ""
	c.out.Buf, c.blockedPop.restsTo = c.out.Buf[:c.attempt.start], c.now+lagRetry
	c.blocking.changed = true
}

// hear takes a notice. A pop that another node has run leaves nothing to try for, as a rule.
func (b *blockedPop) hear(u *watch.Update) {
	if u.Event.Removes() {
		delete(b.filled, string(u.Key))
	} else if b.filled[string(u.Key)] = true; u.Event.Type() == b.query.Type {
		b.restsTo = 0
	}
}

// nextPopTry is when a blocked pop should run again.
func (c *conn) nextPopTry() time.Duration {
	b := c.blockedPop
	hasNews := len(b.filled) > 0 || c.blocking.changed
	switch {
	case b.called.Load():
		return c.now
	case hasNews && c.server.popLines.isFirst(&b.popper):
		return b.restsTo
	case hasNews || c.blocking.stale:
		b.dueAt = cmp.Or(b.dueAt, c.now+secondTry)
		return b.dueAt
	}
	b.dueAt = 0
	return math.MaxInt64
}

// leaveLine follows the reply, or the end of the connection. The host needs word only if it would keep members for this client.
func (c *conn) leaveLine(timedOut, served bool) {
	b := c.blockedPop
	c.blockedPop = nil
	if c.server.popLines.leave(&b.popper); timedOut {
		c.timedOutAt = c.now
	} else if !served && b.waiter.Again {
		q := b.query
		q.Keys, q.Limit = [][]byte{[]byte(b.popper.keys[0].key)}, 0
		op := record.Op{Kind: record.Select, Key: q.Keys[0], Value: collection.Waiter{ID: b.waiter.ID}.Append(q.Append(nil)), Cond: record.Derived}
		c.server.backend.Write(&order.Request{Ops: []record.Op{op}, Deadline: c.now + c.server.hold, Done: func(order.Outcome) {}})
	}
}

// putBackIfGone comes before a try is answered, and reports whether it may be. A client that has
// closed while its pop was on its way gets nothing, and the members go back to their places.
func (c *conn) putBackIfGone(k *call) (settled bool) {
	f, b := k.flight, c.blockedPop
	if !k.inLine || f == nil || !f.landed.Load() {
		return true
	}
	ops := b.putBackOps(f, k.first, k.end)
	if len(ops) == 0 || !c.mayHaveLeft(f) {
		return true
	}
	stays, sure := c.stays(f, false)
	if !sure && c.now < k.arrived+c.server.backstop {
		c.wakeBy(c.now + farewellPoll)
		return false
	}
	if !stays || !sure {
		c.sock.deaf.Store(true)
		c.server.putBack(ops)
	}
	return true
}

// putBackOps undo a try that has landed. A move needs none, since its item is in a list.
func (p *pop) putBackOps(f *flight, first, end int) (ops []record.Op) {
	if f.outcome.Fate != order.Saved || p.form == movedItem || f.reordered {
		return nil
	}
	first += bit(f.request.Ops[first].Kind == record.Guard)
	at, members := p.taken(f.outcome.Results[first:end])
	for _, m := range members {
		t, key := p.query.Type, bytes.Clone(p.keys[at])
		ops = append(ops, record.OpenOp(t, key, 1), onRow(fillOp([]byte(m.Name), m.RowValue(t)), t, key))
	}
	return ops
}

func (s *Server) putBack(ops []record.Op) {
	for some := range record.InRequests(ops) {
		s.adopt(some, s.cfg.Log.With("keys", []string{excerpt(ops[0].Key)}))
	}
}

// abandonPop is for a connection that ends before its pop is answered.
func (c *conn) abandonPop() {
	s, b := c.server, c.blockedPop
	c.leaveLine(false, false)
	at := slices.IndexFunc(c.queue, func(k call) bool { return k.inLine && k.flight != nil && k.flight.started })
	if at < 0 {
		return
	}
	k, giveUpAt := c.queue[at], c.now+s.backstop
	go func() {
		for !k.flight.landed.Load() && s.backend.Now() < giveUpAt {
			time.Sleep(lagRetry)
		}
		if k.flight.landed.Load() {
			s.putBack(b.putBackOps(k.flight, k.first, k.end))
		}
	}()
}
