package server

import (
	"bytes"
	"cmp"
	"math"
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
	waiter   collection.Waiter
	once     []byte // the key of its ID, or nil
	servedBy popKey
	until    time.Duration
	doubt    *popDoubt // of its last try, or nil
	hasSeen  bool      // that try only looked, and there were members. One that takes must follow, even if its time is up
	// filled has the keys that may have a member for it, by the notices and by its last try.
	filled  map[string]bool
	restsTo time.Duration // it makes no try of its own accord before this
	dueAt   time.Duration // it makes one then even if it is not first, or 0
}

// pops is a connection's part in the lines.
type pops struct {
	blockedPop *blockedPop // nil unless such a pop has started
	taker      taker
	heldPages  *heldPages // of an ATOLL.POPPED
	handovers  []handover // oldest first
	isIdle     bool       // its last pop ran out of time
	// The Go client waits in short turns, and keeps its place through them.
	lastPlace  int64
	timedOutAt time.Duration
}

// secondTry is how long a client relies on those ahead of it, or on notices that have stopped.
const secondTry = time.Second

// beginPop reports whether a call is a pop that blocks.
func (c *conn) beginPop(k *call) bool {
	if !k.inLine && k.cmd.blocks && k.cmd.pops != nil {
		k.inLine, c.blockedPop = true, c.newBlockedPop(k)
	}
	return k.inLine
}

// joinLine comes before each try, and tells the host who is asking.
func (c *conn) joinLine(ops []record.Op) {
	b := c.blockedPop
	expects := len(b.filled) > 0 || b.called.Load() || b.hasSeen || !b.waiter.Again && !c.isIdle
	if b.hasSeen = false; b.form != movedItem {
		b.waiter.Epoch = c.server.backend.Status().Tag
		b.waiter.Looks = !expects && ops[0].Kind != record.Guard || b.waiter.Epoch == 0
	}
	if clear(b.filled); b.timeout != 0 {
		b.waiter.For = max(b.until-c.now, time.Millisecond)
	}
	if ops[0].Kind == record.Guard {
		b.once, ops = ops[0].Key, ops[1:]
	}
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
	if c.taker.id == 0 {
		c.taker = newTaker()
	}
	c.taker.calls, c.timedOutAt = c.taker.calls+1, 0
	b.waiter, b.wake = collection.Waiter{ID: c.taker.id, Call: c.taker.calls, Since: c.lastPlace}, c.sock.wake
	return b
}

// noteTry takes the results of one that was saved, and the place of the key that has served it, or -1.
func (c *conn) noteTry(p *pop, results []record.Result, served int) {
	b := c.blockedPop
	if c.attempt.served = served >= 0; c.attempt.served {
		b.servedBy = b.popper.keys[served]
		c.server.popLines.call(&b.popper, b.servedBy, results[served].Number)
		return
	}
	b.waiter.Since, c.lastPlace = results[0].Number, results[0].Number
	c.awaitMembers()
	onlyLooked := b.waiter.Looks || b.form != movedItem && b.waiter.Epoch != c.server.backend.Status().Tag
	for i, key := range p.keys {
		if results[i].Existed { // its members are kept for others, who may not come
			b.filled[string(key)], b.restsTo, b.hasSeen = true, c.now+lagRetry, onlyLooked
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

// waitOutRefusal takes back a TRYAGAIN or an UNCERTAIN, unless the node is alone. A try that may have taken
// members gets its UNCERTAIN after all, unless a host soon says that they are back or that there were none.
// Most workers end at any error. The Go client can change nodes, so it gets a refusal that lasts until its time is up.
func (c *conn) waitOutRefusal(k *call) {
	b, reply := c.blockedPop, c.out.Buf[c.attempt.start:]
	inDoubt := bytes.HasPrefix(reply, []byte("-UNCERTAIN")) && k.isInDoubt() && !k.hasID() && b.form != movedItem && c.ceiling == 0
	if !inDoubt && !bytes.HasPrefix(reply, []byte("-TRYAGAIN")) || c.begun != 0 || c.server.backend.Hopeless() || !c.holdsToken() {
		return
	}
	if inDoubt && !b.waiter.Looks {
		b.doubt = c.undoPop()
		b.doubt.reply, b.doubt.until = string(bytes.TrimSpace(reply[1:])), c.now+2*c.server.hold // as long as an election may take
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
func (c *conn) leaveLine(k *call, hasGone bool) {
	b := c.blockedPop
	c.isIdle = k.cmd == waitingCommand && c.now >= b.until
	switch c.server.popLines.leave(&b.popper); {
	case c.isIdle:
		c.timedOutAt = c.now
	case c.attempt.served && !hasGone:
		if b.form != movedItem {
			c.handovers = append(c.handovers, handover{Settlement: b.settlement(), key: b.servedBy})
		}
	case b.mayHaveTaken(k):
		c.undoPop()
	case !c.attempt.served && b.waiter.Again: // or the host would keep members for it
		leave := collection.Waiter{ID: b.waiter.ID, Call: b.waiter.Call, Errand: collection.Leave}
		c.server.send([]record.Op{leave.Op(b.query.Type, b.pop.keys[0])}, func(order.Outcome) {})
	}
	c.blockedPop = nil
}
