package server

import (
	"slices"
	"strings"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
)

// A read between two writes of its key waits for the first, and the second waits for it. A pipeline of those takes a round
// trip for each. Once it has no time for that, or holds up another connection, its reads ride to the host among its writes, as those of a transaction do.

// ridingBytes is the most that a collection may take in the store, for a read of any number of its members to ride.
const ridingBytes = order.MaxToldBytes / 4

// ride sends the first read that waits for a write. It reports false if there is none, or if that must or may go on waiting.
func (c *conn) ride() bool {
	if c.readThrough < c.scouted || c.scouted >= c.passed {
		return false
	}
	k := &c.queue[c.scouted]
	// Only time that has passed counts. The write behind the read is safer here, where a close of its connection is still seen.
	hasTime := c.now-k.arrived < c.server.hold/8 && !c.awaited.Load()
	if c.permit(k); !k.is(read) || k.fetch != nil || !c.authed || hasTime || c.now >= k.arrived+c.server.hold || c.awaitsUsers(k) {
		return false
	}
	if c.queuedBytes > c.share(maxQueuedBytes) || c.server.writeBytes.Load() > maxWriteBytes/2 { // each counts as a large value
		return false
	}
	tx := new(transaction)
	if tx.add(c, k.cmd, k.args, maxTransactionBytes) != "" || len(tx.ops) == 0 || k.cmd.name == execCommand.name ||
		checkKeys(tx.ops) != "" {
		return false
	}
	q := &tx.commands[0]
	if c.mayOutrunNode(q) {
		return false
	}
	if fits, large := c.fitsAnAnswer(tx); !fits && (!c.mustRisk(k) || large && !c.picksLittle(q.query)) {
		return false
	}
	c.countReads(k, -1)
	k.cmd = &command{name: q.cmd.name, kind: write, rides: true, reply: &wording{'-', func(c *conn, results []record.Result) {
		if denial := c.refusalNow(&call{cmd: q.cmd, args: q.args}); denial != "" {
			c.out.Error(asRead(denial))
		} else if c.mayOutrunNode(q) {
			c.out.Error(refusal.Of(refusal.OnItsWay).OfRead())
		} else {
			q.answerSaved(c, tx.ops, results)
		}
	}}}
	c.board(k, tx.ops)
	return true
}

// mayOutrunNode reports whether the host's answer could have members that the next read here would lack. It logs none that are only read.
func (c *conn) mayOutrunNode(q *queued) bool {
	return q.query != nil && c.server.backend.Status().Merging
}

// fitsAnAnswer reports whether the host is sure to have room for the reply to a transaction of one read, and whether its collection is known to be large.
func (c *conn) fitsAnAnswer(tx *transaction) (fits, large bool) {
	const mostValues = order.MaxToldBytes/record.MaxValueBytes - 1
	q := tx.commands[0].query
	switch {
	case q == nil:
		return len(tx.ops) <= mostValues || tx.commands[0].cmd.counts, false
	case q.Combine != 0 || q.By == collection.Random:
		return false, false
	case q.By == collection.Name:
		return len(q.Names) <= mostValues || q.Gives != collection.Values, false
	case !q.MayBeLong():
		return true, false
	}
	own := c.server.backend.Store()
	if own == nil || len(q.Keys) > 1 {
		return false, false
	}
	size := &collection.Query{Type: record.TypeHash, Keys: q.Keys, By: collection.Size, Limit: defaultSamples}
	found := own.Select(q.Keys, []*collection.Query{size}, &collection.Budget{Work: collection.MaxWork, Bytes: ridingBytes}, nil)[0].Found
	return found.Status == collection.OK && c.builders == 0 && found.Count+int64(c.portion.open) < ridingBytes, found.Count >= ridingBytes
}

// builds reports whether op can give a collection far more than its own bytes.
func builds(op *record.Op) bool {
	return op.Kind == record.Copy || op.Kind == record.Gather || op.Kind == record.Script
}

// picksLittle reports whether a query is short and its reply small, by the node's own copy.
func (c *conn) picksLittle(q *collection.Query) bool {
	own, budget := c.server.backend.Store(), collection.Budget{Work: shortWork, Bytes: ridingBytes}
	return own != nil && own.Select(q.Keys, []*collection.Query{q}, &budget, nil)[0].Found.Status == collection.OK &&
		budget.Work >= 0 && budget.Bytes >= 0 && !budget.Cramped
}

// replySizes are those of the reads that have waited their turn since the queue was empty.
type replySizes struct {
	count, largest int
	tooSlow        bool // see mustRisk
}

func (r *replySizes) note(size int, inTurn bool) {
	r.count, r.largest = r.count+bit(inTurn), max(r.largest, size)
}

// mustRisk reports whether a read of unknown size rides all the same. It is refused if it proves too large.
// So that takes a pipeline whose reads have been small, and that would otherwise run out of time.
func (c *conn) mustRisk(k *call) bool {
	r := &c.replied
	if r.count < 2 || r.largest >= ridingBytes {
		return false
	}
	if spent := c.now - k.arrived; !r.tooSlow {
		r.tooSlow = spent+spent/time.Duration(r.count)*time.Duration(c.roundTripsLeft()) > c.server.hold
	}
	return r.tooSlow
}

// roundTripsLeft counts the writes that would wait for a read which itself waits for a write, if no read were to ride.
func (c *conn) roundTripsLeft() (trips int) {
	written, awaited := map[string]bool{}, map[string]bool{}
	for i := range c.queue {
		switch k := &c.queue[i]; {
		case k.is(read):
			for _, key := range k.cmd.keysOf(k.args) {
				awaited[string(key)] = written[string(key)]
			}
		case k.is(write):
			if slices.ContainsFunc(k.args[1:], func(arg []byte) bool { return awaited[string(arg)] }) {
				trips, written, awaited = trips+1, map[string]bool{}, map[string]bool{}
			}
			for _, arg := range k.args[1:] {
				if len(arg) <= record.MaxKeyBytes {
					written[string(arg)] = true
				}
			}
		}
	}
	return trips
}

// answerRider is answerWrite, for a read whose request has ended or run out of time.
func (c *conn) answerRider(k *call) {
	switch f := k.flight; {
	case !f.landed.Load() || f.outcome.Fate == order.Uncertain || f.reordered:
		c.fail(k, "STALE the read ran out of time behind earlier commands")
	case f.outcome.Fate == order.Refused:
		c.fail(k, f.outcome.Reason.OfRead())
	default:
		c.see(f.seen)
		k.cmd.reply.write(c, f.outcome.Results[k.first:k.end])
	}
}

// asRead is a write's refusal as a read gets it.
func asRead(refusal string) string {
	if reason, ok := strings.CutPrefix(refusal, "TRYAGAIN "); ok {
		return "STALE " + reason
	}
	return refusal
}
