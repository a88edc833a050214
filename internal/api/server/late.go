package server

import (
	"time"

	"atoll/internal/api/meter"
	"atoll/internal/data/refusal"
)

// A lateRun stands in the queue for any number of commands that were refused
// because they had waited too long. It takes a byte a command at most, so the node
// can take in all of a pipeline from a client that reads nothing until it has sent it.
type lateRun struct {
	// Each byte has a class in its top three bits, and a count in the rest.
	counts []byte
	due    time.Duration // its replies wait until then
}

const (
	lateWrite = iota
	lateRead
	lateOther
	lateResent // not late, but as cheap to refuse; see resend.go
	lateExcess // the same; see admission.go

	countBits = 5
	maxCount  = 1<<countBits - 1
)

// These are short, as a client may have millions to read.
var lateRefusals = [...]string{
	lateWrite:  "TRYAGAIN out of time",
	lateRead:   "STALE out of time",
	lateOther:  "ERR out of time",
	lateResent: errResent,
	lateExcess: "TRYAGAIN " + refusal.TooFast.String(),
}

// cutoff is when it becomes too late to take up the next command.
func (c *conn) cutoff() time.Duration {
	hold, arrived := c.server.hold, c.arrival()
	// A write that is sent with less time than the last one took would end uncertain.
	cutoff := arrived + hold - min(max(c.lag*3/2, hold/16), hold/2)
	switch { // a client that is kept waiting needs time to send the rest
	case !c.blocked || arrived == c.now:
		return cutoff
	case c.library:
		return min(cutoff, c.began+hold/4)
	}
	return min(cutoff, c.began+hold*5/8) // it may yet turn out to be a stream
}

// late reports whether the next command is to be refused without a wait.
func (c *conn) late() bool {
	return c.authed && (c.swamped() || c.arrived < c.now && (c.now >= c.cutoff() || len(c.pieces) > 0 && c.stopping.Load()))
}

// shed puts a late command in the queue, as a refusal if it can be refused.
func (c *conn) shed(k *call) {
	class := lateOther
	switch {
	case k.is(write):
		class = lateWrite
		c.countRefused(meter.Write, class, k)
	case k.is(read) || k.is(peek):
		class = lateRead
		c.countRefused(meter.Read, class, k)
	case k.fences() || c.lateBytes < c.share(maxQueuedBytes)/2:
		// The commands after it would mean something else without it, or it costs little.
		k.late = true
		c.enqueue(*k)
		c.lateBytes += c.queue[len(c.queue)-1].weight
		return
	}
	c.addToRun(k, class)
}

func (c *conn) addToRun(k *call, class int) {
	if last := len(c.queue) - 1; last < 0 || c.queue[last].run == nil {
		c.enqueue(call{refusal: lateRefusals[lateOther], arrived: k.arrived, run: new(lateRun), late: true})
		c.lateBytes += c.queue[last+1].weight
	}
	last := &c.queue[len(c.queue)-1]
	last.increment = max(last.increment, k.increment)
	counts := last.run.counts
	if end := len(counts) - 1; end >= 0 && int(counts[end]>>countBits) == class && counts[end]&maxCount < maxCount {
		counts[end]++
		return
	}
	last.run.counts = append(counts, byte(class<<countBits|1))
	c.reweigh(last, 1)
}

func (c *conn) countRefused(kind meter.Kind, class int, k *call) {
	c.tally.Fail(lateRefusals[class])
	c.tally.Count(kind, c.now-k.arrived)
}

func (c *conn) reweigh(k *call, delta int) {
	k.weight += delta
	c.queuedBytes += delta
	c.lateBytes += delta
}

// answerLate writes out a run as fast as the client takes it, and reports whether that is all.
func (c *conn) answerLate(k *call) bool {
	if c.now < k.run.due {
		c.settleLanded()
		c.wakeBy(k.run.due)
		return false
	}
	for r := k.run; len(r.counts) > 0; r.counts = r.counts[1:] {
		if len(c.out.Buf) >= smallShareBytes {
			if c.flush(); c.unread() > 0 || c.sock.broken.Load() {
				return false // the end of the send wakes the connection
			}
		}
		class := r.counts[0] >> countBits
		for range r.counts[0] & maxCount {
			if k.replayable && (class == lateWrite || class == lateExcess) {
				c.out.Error(refusedInPart)
			} else {
				c.out.Error(lateRefusals[class])
			}
			k.replayable = false
		}
		c.reweigh(k, -1)
	}
	return true
}
