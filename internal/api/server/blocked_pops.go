package server

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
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
	waiter      collection.Waiter
	until       time.Duration
	host, epoch string // at its last try, if there was one
	hasSeen     bool   // that try only looked, and there were members. One that takes must follow, even if its time is up
	// filled has the keys that may have a member for it, by the notices and by its last try.
	filled  map[string]bool
	restsTo time.Duration // it makes no try of its own accord before this
	dueAt   time.Duration // it makes one then even if it is not first, or 0
}

// pops is a connection's part in the lines.
type pops struct {
	blockedPop      *blockedPop // nil unless such a pop has started
	popID, popCalls uint64
	isIdle          bool // its last pop ran out of time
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
	expects := len(b.filled) > 0 || b.called.Load() || b.hasSeen || !b.waiter.Again && !c.isIdle
	b.waiter.Looks, b.hasSeen = !expects && b.form != movedItem && ops[0].Kind != record.Guard, false
	if clear(b.filled); b.timeout != 0 {
		b.waiter.For = max(b.until-c.now, time.Millisecond)
	}
	mesh := c.server.backend.Status()
	b.host, b.epoch = mesh.Host, mesh.Epoch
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
			b.filled[string(key)], b.restsTo, b.hasSeen = true, c.now+lagRetry, b.waiter.Looks
		}
	}
}

func (c *conn) awaitMembers() {
	b := c.blockedPop
	c.server.popLines.join(&b.popper, cmp.Or(b.waiter.Since, math.MaxInt64))
	b.called.Store(false)
	b.waiter.Again, b.hasSeen, b.restsTo, b.dueAt = true, false, 0, 0
	c.awaitChange(b.pop.keys, b.until, math.MaxInt64)
}

// waitOutRefusal takes back a TRYAGAIN, unless the node is alone, and an UNCERTAIN that can lose no item:
// the try only looked, or the host that can say what it took is still in reach.
// Most workers end at any error. The Go client can change nodes, so it gets a refusal that lasts until its time is up.
func (c *conn) waitOutRefusal(k *call) {
	b, reply := c.blockedPop, c.out.Buf[c.attempt.start:]
	backend := c.server.backend
	inDoubt := bytes.HasPrefix(reply, []byte("-UNCERTAIN")) && k.isInDoubt() && b.form != movedItem && c.ceiling == 0
	losesNothing := inDoubt && (b.waiter.Looks || backend.Serving(c.now) && backend.Status().Epoch == b.epoch)
	if !losesNothing && !bytes.HasPrefix(reply, []byte("-TRYAGAIN")) || c.begun != 0 || backend.Hopeless() || !c.holdsToken() {
		return
	}
	if inDoubt && !b.waiter.Looks {
		c.undoPop()
	}
	if c.awaitMembers(); c.ceiling != 0 {
		c.blocking.refusal = string(bytes.TrimSpace(reply[1:]))
	}
	c.out.Buf, k.refusal = c.out.Buf[:c.attempt.start], ""
	b.restsTo, c.blocking.changed = c.now+lagRetry, true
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
	case b.called.Load() || b.hasSeen:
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

// leaveLine follows the reply, or the end of the connection.
func (c *conn) leaveLine(k *call) {
	b := c.blockedPop
	c.isIdle = k.cmd == waitingCommand && c.now >= b.until
	switch c.server.popLines.leave(&b.popper); {
	case c.isIdle:
		c.timedOutAt = c.now
	case k.isInDoubt() && b.form != movedItem && !b.waiter.Looks:
		c.undoPop()
	case !c.attempt.served && b.waiter.Again: // or the host would keep members for it
		c.server.send(b.leaving(), func(order.Outcome) {})
	}
	c.blockedPop = nil
}

// leaving takes a client out of the host's lines.
func (b *blockedPop) leaving() record.Op {
	q, w := b.query, b.waiter
	q.Keys, q.Limit, w.Leaves = [][]byte{[]byte(b.popper.keys[0].key)}, 0, true
	return record.Op{Kind: record.Select, Key: q.Keys[0], Value: w.Append(q.Append(nil)), Cond: record.Derived}
}

// send runs an op of the node's own.
func (s *Server) send(op record.Op, done func(order.Outcome)) {
	s.backend.Write(&order.Request{Ops: []record.Op{op}, Deadline: s.backend.Now() + s.hold, Done: done})
}
