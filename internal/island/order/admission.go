package order

import (
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/island/credit"
)

const (
	// BulkBytes and OrdinaryRate tell bulk work from ordinary writes; see package credit.
	BulkBytes, OrdinaryRate = credit.BulkBytes, credit.OrdinaryRate
	// demandSpan is the time over which what came is compared with what was sent.
	demandSpan = 500 * time.Millisecond
)

// Cost is about how many bytes a request takes on its way to the host.
func Cost(ops []record.Op) int {
	cost := headBytes
	for i := range ops {
		cost += ops[i].Size() + 16
	}
	return cost
}

// demand tells an overload from a burst or a stall. Those end, so their writes do best to wait. Refused ones would only come back, and in no order.
type demand struct {
	from                 time.Duration
	fresh, retried, sent int     // bytes since then
	usual                float64 // bytes sent in a span. It falls slowly, so a short loss of capacity counts as a stall
	excess               bool    // in the last span
	overloaded           bool
	drainedBy            time.Duration // no overload begins before; see credit.DrainLives
}

func (d *demand) came(c *call) {
	if c.retried() {
		d.retried += c.size
	} else {
		d.fresh += c.size
	}
}

// step takes the bytes that are held, and how long the oldest of them may wait in all.
func (d *demand) step(now time.Duration, held int, life time.Duration) {
	spans := float64(now-d.from) / float64(demandSpan)
	sent, next := float64(d.sent)/spans, demand{from: now, drainedBy: d.drainedBy}
	next.excess = d.sent > 0 && float64(d.fresh)/spans > 1.25*max(sent, d.usual)
	if d.overloaded {
		next.overloaded = d.sent > 0 && d.fresh+d.retried > d.sent*9/8
	} else {
		next.overloaded = now >= d.drainedBy && d.excess && next.excess && float64(held) > sent*float64(life/2)/float64(demandSpan)
	}
	if next.usual = d.usual + (sent-d.usual)/40; sent > d.usual {
		next.usual = d.usual + (sent-d.usual)/4
	}
	*d = next
}

// Overloaded reports that writes come faster than the island takes them, so that the excess is being refused.
func (q *Requester) Overloaded(time.Duration) bool { return q.demand.overloaded }

func (q *Requester) weighDemand(now time.Duration, hasHost bool) {
	oldest := q.waiting.oldest()
	if !hasHost && oldest != nil && now-oldest.cameAt > oldest.life()/2 {
		q.demand.drainedBy = now + credit.DrainLives*oldest.life()
	}
	if now-q.demand.from >= demandSpan {
		var life time.Duration
		if oldest != nil {
			life = oldest.life()
		}
		q.demand.step(now, q.waiting.bytes, life)
	}
}

// shed refuses, in an overload, what has waited for a few sweeps. A light session's write must also have been passed over.
func (q *Requester) shed(now time.Duration) {
	for i := 0; q.demand.overloaded && i < len(q.waiting.calls); i++ {
		if c := q.waiting.calls[i]; now-c.cameAt < 2*sweepEvery {
			break
		} else if c.held && (c.heavy() || q.enteredAt > c.cameAt) {
			q.refuse(c, refusal.TooFast)
		}
	}
}
