package server

import (
	"bytes"
	"cmp"
	"math"
	"regexp"
	"slices"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/phrase"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// A blockedPop is what a connection knows of its pop that blocks, from the first try to the reply.
type blockedPop struct {
	pop
	popper
	waiter   collection.Waiter
	until    time.Duration
	outlasts bool          // its own time goes on past until, which is its connection's ceiling
	doubt    *popDoubt     // of its last try, or nil
	hasSeen  bool          // that try only looked, and there were members. One that takes must follow, even if its time is up
	retryAt  time.Duration // it makes a try then even if it is not called, or 0
	servedBy popKey

	once        []byte        // the key of its ID, or nil
	guardedAt   time.Duration // when a host last said that the ID has not run, or 0
	guardedTick uint64        // that try's; see popLines
	savesNil    bool          // so that a repeat gets that too
	hasNil      bool          // the ID has that for its answer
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

// idRecheck is how soon a waiting pop learns that its ID has taken a job on another connection, which may be dead.
const idRecheck = 5 * time.Second

const errPastCeiling = "TRYAGAIN " + phrase.PastCeiling + ": send ATOLL.SESSION IFLOST, and the pop again"

// turnID matches the IDs that the Go client makes up. It waits in short turns, and never repeats one that has had nil.
var turnID = regexp.MustCompile(`^go-[A-Z2-7]{12}-`)

// beginPop reports whether a call is a pop that blocks.
func (c *conn) beginPop(k *call) bool {
	if !k.inLine && k.cmd.blocks && k.cmd.pops != nil {
		k.inLine, c.blockedPop = true, c.newBlockedPop(k)
	}
	return k.inLine
}

// joinLine comes before each try, and tells the host who is asking. It gives the try's ops.
func (c *conn) joinLine(ops []record.Op) []record.Op {
	b := c.blockedPop
	expects := b.called.Load() == toTake || b.hasSeen || b.waiter.Last || !b.waiter.Again && !c.isIdle
	if b.form != movedItem {
		b.waiter.Epoch = c.server.backend.Status().Tag
		b.waiter.Looks = !expects || b.waiter.Epoch == 0
	}
	if b.timeout != 0 || b.outlasts {
		b.waiter.For = max(b.until-c.now, time.Millisecond)
	}
	own := ops
	if ops[0].Kind == record.Guard {
		if b.once, own = ops[0].Key, ops[1:]; b.waiter.Looks && b.guardedAt != 0 && !c.doubtsID() { // or a lost answer would put the ID in doubt
			ops = own
		}
	}
	for i := range b.pop.keys {
		own[i].Value = b.waiter.Append(own[i].Value)
	}
	b.hasSeen, b.retryAt, b.began = false, 0, c.server.popLines.ticks.Load()
	return ops
}

// doubtsID reports whether a waiting pop should ask again what its ID has done.
func (c *conn) doubtsID() bool {
	b := c.blockedPop
	return b.guardedAt != 0 && c.now >= b.guardedAt+idRecheck && c.server.popLines.hasNews(&b.popper, b.guardedTick)
}

func (c *conn) newBlockedPop(k *call) *blockedPop {
	b := &blockedPop{until: math.MaxInt64}
	if b.pop, _ = k.cmd.pops(k.args); b.timeout != 0 {
		b.until = k.arrived + b.timeout
	}
	if last := c.now + time.Duration(c.ceiling-c.server.backend.MeshTime(c.now))*time.Millisecond; c.ceiling != 0 && last < b.until {
		b.until, b.outlasts = last, true
	}
	b.savesNil = k.cmd.name == "atoll.once" && !b.outlasts && (c.ceiling == 0 || !turnID.Match(k.args[1]))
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

// noteVerdict takes a try that has landed, as it is answered.
func (c *conn) noteVerdict(k *call) {
	b, f := c.blockedPop, k.flight
	if f.outcome.Fate != order.Saved || f.reordered || !k.hasID() {
		return
	}
	verdict := f.outcome.Results[k.first].Verdict()
	if b.hasNil = verdict == record.Ran || verdict == record.Repeated; verdict == record.StillWaiting {
		b.guardedAt, b.guardedTick = c.now, b.began
	}
}

// noteTry takes the results of one that was saved, and the place of the key that has served it, or -1. It reports whether the pop goes on waiting.
func (c *conn) noteTry(results []record.Result, served int) (waits bool) {
	b := c.blockedPop
	if c.attempt.served = served >= 0; c.attempt.served {
		b.servedBy = b.popper.keys[served]
		c.server.popLines.served(&b.popper, served, results[served].Number)
		return false
	} else if b.hasNil {
		return false
	}
	b.waiter.Since, c.lastPlace = results[0].Number, results[0].Number
	c.awaitMembers()
	c.server.popLines.unserved(&b.popper, results)
	onlyLooked := b.waiter.Looks || b.form != movedItem && b.waiter.Epoch != c.server.backend.Status().Tag
	b.hasSeen = onlyLooked && slices.ContainsFunc(results[:len(b.pop.keys)], func(r record.Result) bool { return r.Existed })
	if b.waiter.Last { // it has named another epoch than the host's
		b.retryAt = c.now + lagRetry
	}
	return true
}

func (c *conn) awaitMembers() {
	b := c.blockedPop
	c.server.popLines.join(&b.popper, cmp.Or(b.waiter.Since, math.MaxInt64))
	b.waiter.Again, b.hasSeen = true, false
	if c.awaitUntil(b.until, math.MaxInt64); b.outlasts {
		c.blocking.refusal = errPastCeiling
	}
}

// waitOutRefusal takes back a TRYAGAIN or an UNCERTAIN, unless the node is alone. A try that may have taken
// members gets its UNCERTAIN after all, unless a host soon says that they are back or that there were none.
// Most workers end at any error. The Go client can change nodes, so it gets a refusal that lasts until its time is up.
func (c *conn) waitOutRefusal(k *call) {
	b, reply := c.blockedPop, c.out.Buf[c.attempt.start:]
	inDoubt := bytes.HasPrefix(reply, []byte("-UNCERTAIN")) && k.isInDoubt() && b.form != movedItem && (b.waiter.Looks || b.once == nil && c.ceiling == 0)
	if !inDoubt && !bytes.HasPrefix(reply, []byte("-TRYAGAIN")) || b.waiter.Last || c.begun != 0 || c.server.backend.Hopeless() || !c.holdsToken() {
		return
	}
	refusal := string(bytes.TrimSpace(reply[1:]))
	c.awaitMembers()
	c.server.popLines.refused(&b.popper)
	if b.waiter.Since == 0 { // no host has seen it yet
		b.retryAt = c.now + secondTry
	}
	switch {
	case inDoubt && !b.waiter.Looks:
		b.doubt = c.undoPop()
		b.doubt.reply, b.doubt.until = refusal, c.now+2*c.server.hold // as long as an election may take
		c.server.popLines.leave(&b.popper)
	case c.ceiling != 0 && inDoubt:
		c.blocking.refusal = "TRYAGAIN no host has answered, and the pop has taken nothing"
	case c.ceiling != 0:
		c.blocking.refusal = refusal
	}
	c.out.Buf, k.refusal = c.out.Buf[:c.attempt.start], ""
}

// owesTry reports whether a pop must run again, though its time is up or its client has hung up.
func (c *conn) owesTry() bool {
	b := c.blockedPop
	if b != nil && b.savesNil && c.now >= b.until && !c.hungUp && !b.waiter.Last {
		b.waiter.Last, b.retryAt = true, c.now
	}
	return b != nil && (b.hasSeen || b.waiter.Last && !c.hungUp)
}

// nextPopTry is when a blocked pop should run again, or look at that.
func (c *conn) nextPopTry() time.Duration {
	b := c.blockedPop
	switch {
	case b.called.Load() != 0 || b.hasSeen || c.doubtsID():
		return c.now
	case b.guardedAt != 0:
		c.wakeBy(c.now + idRecheck)
	}
	return cmp.Or(b.retryAt, math.MaxInt64)
}

// leaveLine follows the reply, or the end of the connection.
func (c *conn) leaveLine(k *call, hasGone bool) {
	b := c.blockedPop
	c.isIdle = k.cmd == waitingCommand && c.now >= b.until || b.hasNil && b.waiter.Last && !c.attempt.served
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
