package server

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"

	"atoll/internal/api/meter"
	"atoll/internal/data/record"
	"atoll/internal/island/credit"
	"atoll/internal/island/order"
)

// oneGo is the time within which input counts as sent together.
const oneGo = 50 * time.Millisecond

// firstGuess is how far a burst of input may start from its share; see findShare.
const firstGuess = 4

// A pipeline of up to shortPipeline bytes has time to yield.
const shortPipeline = 256 << 10

// admission divides the node's allowance among its connections, so that writes past the island's capacity stay here.
//
// A connection with up to order.BulkBytes of writes unanswered is light, and never waits. The heavy ones get equal shares
// of what the light ones leave. One that has its share is not parsed further, which slows a stream. A write is refused
// at once only where waiting has proved to be no use: see excess.
type admission struct {
	open, heavyOpen atomic.Int64 // bytes of unanswered writes
	heavy           atomic.Int64 // connections

	intake     credit.Intake
	usualOffer atomic.Int64 // the mean of portion.offered, over the latest writes

	rota
}

// A portion is one connection's part of that.
type portion struct {
	open, told int // the second is what admission has of the first
	limit      int
	allowed    int // to the whole node
	heavy      bool
	awaited    bool // it has waited for all its answers before, so it sends pipelines
	last       int  // the cost of its latest write
	written    int  // and of all that have been answered

	endings credit.Endings // that the intake has yet to hear of

	offered   float64 // bytes of writes in an overload, halved each second
	offeredAt time.Duration
}

// cost is about the order.Cost of a write. On a cache each is a request.
func (c *conn) cost(k *call) int {
	cost := 8 * len(k.args)
	for _, arg := range k.args[1:] {
		cost += len(arg)
	}
	if c.server.backend.Store() == nil {
		cost += order.Cost(nil)
	}
	return cost
}

// tellOpen brings the node's totals up to date.
func (c *conn) tellOpen() {
	a, p := &c.server.admission, &c.portion
	if p.endings.Writes > 0 {
		a.intake.Note(c.now, p.endings, c.server.backend.Status().Epoch)
		p.endings = credit.Endings{}
	}
	heavy := p.open > order.BulkBytes || p.heavy && (c.paused || len(c.pieces) > 0) || p.open > 0 && c.outruns()
	if p.open == p.told && heavy == p.heavy {
		return
	}
	a.open.Add(int64(p.open - p.told))
	if heavy || p.heavy {
		a.heavy.Add(int64(bit(heavy) - bit(p.heavy)))
		a.heavyOpen.Add(int64(bit(heavy)*p.open - bit(p.heavy)*p.told))
	}
	p.told, p.heavy = p.open, heavy
}

// findShare comes before commands are parsed.
func (c *conn) findShare() {
	c.tellOpen()
	a, p := &c.server.admission, &c.portion
	light, heavy := a.open.Load()-a.heavyOpen.Load(), a.heavy.Load()
	if !p.heavy {
		light, heavy = light-int64(p.open), heavy+1
	}
	p.allowed = c.server.backend.Allowance().Bytes
	p.limit = max(int((int64(p.allowed)-light)/heavy), 0)
	// The allowance may be only a guess. A stream has time to find out, and a pipeline has none.
	share := p.limit
	if c.now-c.began < c.server.hold/2 && !c.outruns() && !c.streams && (p.awaited || !c.mayBeLoading()) {
		p.limit *= firstGuess
	}
	if c.streams || c.mayBeLoading() {
		p.limit = min(p.limit, share/firstGuess+p.written)
	}
}

// awaitsShare reports whether further commands must wait for answers to the connection's writes.
func (c *conn) awaitsShare() bool {
	p := &c.portion
	return p.open > max(p.limit, order.BulkBytes) && !c.outruns()
}

// settleWrite follows the answer to an admitted write.
func (c *conn) settleWrite(k *call) {
	p := &c.portion
	p.open, p.written, c.queuedWrites = p.open-k.cost, min(p.written+k.cost, maxQueuedBytes), c.queuedWrites-1
	p.awaited = p.awaited || p.open == 0 && !c.paused && len(c.pieces) == 0
	landed := k.flight != nil && k.flight.landed.Load()
	if landed {
		c.noteFate(k, &k.flight.outcome)
	}
	p.endings.Add(k.cost, landed && k.flight.outcome.Fate == order.Saved, landed && k.flight.outcome.Fate == order.Refused, c.now-k.arrived, c.server.hold)
	k.cost = 0
}

// settleLanded makes room for other writes, while the replies to these wait behind a refusal.
func (c *conn) settleLanded() {
	for i := range c.queue[:c.passed] {
		if k := &c.queue[i]; k.cost > 0 && k.flight != nil && k.flight.landed.Load() {
			c.settleWrite(k)
		}
	}
}

// pace is that of its next request.
func (c *conn) pace() record.Pace {
	switch p := &c.portion; {
	case c.outruns():
		return record.Pressing
	case !p.heavy && p.open <= order.BulkBytes:
		return record.BySize
	case c.slowable():
		return record.Yielding
	case c.received > shortPipeline && c.waiting+p.open > p.allowed: // it may need all its time
	case p.last > order.BulkBytes || c.heard-c.began < oneGo: // a large value, or a pipeline
		return record.Yielding
	}
	return record.Steady
}

// requestLimit keeps a request from holding up others' writes on each link that it crosses.
func (c *conn) requestLimit() int { return min(max(c.portion.allowed/32, 1<<10), requestBytes) }

// excess reports whether a write is to be refused without a wait, and when. That goes on for as long as there are such writes.
func (c *conn) excess(k *call) (refused bool, at time.Duration) {
	a, p := &c.server.admission, &c.portion
	if c.outruns() {
		return c.shedsExcess(k), 0
	}
	// Light connections can overload an island too, if they are many. Then only those far below the usual one are spared.
	allowed := c.server.backend.Allowance()
	if !a.intake.Overloaded(c.now, allowed.Overloaded) || c.slowable() {
		return false, 0
	}
	c.tellOpen() // this turn may stand aside before it ends, and the next connection must not take the same room
	p.offered, p.offeredAt = p.offered*math.Exp2((p.offeredAt-c.now).Seconds())+float64(k.cost), c.now
	usual := a.usualOffer.Add((int64(p.offered) - a.usualOffer.Load()) / 16)
	open := int(a.open.Load() - int64(bit(!p.heavy))*a.heavyOpen.Load())
	refused = open > a.intake.Window(allowed.Bytes) && (p.open > 0 || int64(p.offered) > usual/4)
	return refused, min(c.now+a.intake.Count(c.now, refused), k.arrived+c.server.hold)
}

// takeWrite puts a write in the queue, or its refusal.
func (c *conn) takeWrite(k *call) {
	refused, at := c.excess(k)
	if p := &c.portion; !refused {
		p.open, p.last, c.queuedWrites = p.open+k.cost, k.cost, c.queuedWrites+1
		c.enqueue(*k)
		return
	}
	c.countRefused(meter.Write, lateExcess, k)
	c.addToRun(k, lateExcess)
	run := c.queue[len(c.queue)-1].run
	run.due = cmp.Or(run.due, at)
}
