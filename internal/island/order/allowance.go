package order

import (
	"math"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/credit"
)

const (
	// heldTarget is how long a keeper would have writes wait for credit. That keeps the way to the host full until more come from their nodes.
	heldTarget = 20 * time.Millisecond
	// busyTarget is how long it would have them wait for processors and disks, whose queues give no credit. Less makes for small batches.
	busyTarget = 60 * time.Millisecond
	// Credit comes unevenly, so the budget follows it over this time.
	smoothing = 8 * heldTarget
	// With no sign of a limit, the budget returns within about forgetLimit to what is on its way at usualRate bytes a second.
	usualRate, forgetLimit = 512 << 10, 10 * time.Second
)

// An Allowance is what a keeper lets each node have unanswered. More would only wait at the keeper.
// At its app's node it can slow its sender, or be refused for almost nothing.
type Allowance struct {
	Bytes      int // by Cost
	Overloaded bool
}

// allowances divides a keeper's credit among the nodes that write through it, itself included.
type allowances struct {
	open          map[record.Writer]int
	budget, share float64
	saved         int // since countedAt
	countedAt     time.Duration
	rate          float64       // at which bytes are being saved
	quickest      time.Duration // how long answers take with no queue
}

func (a *allowances) add(from record.Writer, bytes int) {
	if a.open == nil {
		a.open = map[record.Writer]int{}
	}
	if a.open[from] += bytes; a.open[from] == 0 {
		delete(a.open, from)
	}
}

// Allowance is as of the last Step.
func (q *Requester) Allowance(now time.Duration) Allowance {
	return Allowance{int(q.allowances.share), q.Overloaded(now)}
}

// allot fits the budget to what is on its way and can soon follow.
func (q *Requester) allot(now, roundTrip time.Duration) {
	a, oldest := &q.allowances, q.waiting.oldest()
	elapsed := now - a.countedAt
	if elapsed < heldTarget {
		return
	}
	towards := func(from, to float64, within time.Duration) float64 {
		return from + (to-from)*min(elapsed.Seconds()/within.Seconds(), 1)
	}
	a.rate = towards(a.rate, float64(a.saved)/elapsed.Seconds(), smoothing)
	took := max(roundTrip, time.Duration(q.answerTime)) + q.offsite.takes
	if a.quickest = min(a.quickest, took); a.rate < usualRate { // so a slow disk counts, but not a flood's first moments
		a.quickest = time.Duration(towards(float64(a.quickest), float64(took), forgetLimit))
	}
	granted := q.Credit.Granted()
	needed := float64(q.openBytes-q.waiting.bytes) + a.rate*heldTarget.Seconds()
	usual := min(usualRate, 2*granted) * (took + heldTarget + busyTarget).Seconds()
	switch {
	case math.IsInf(granted, 1):
		a.budget = max(towards(a.budget, usual, forgetLimit), a.rate*(2*a.quickest+busyTarget).Seconds())
	case oldest == nil || now-oldest.cameAt < heldTarget/2: // credit is going spare
		a.budget = max(towards(a.budget, usual, forgetLimit), min(a.budget+float64(a.saved)/4, needed*5/4))
	case a.saved > 0: // a stall says nothing
		a.budget = towards(a.budget, needed, smoothing)
	}
	a.saved, a.countedAt = 0, now
	open := make([]float64, 0, 64)
	for _, bytes := range a.open {
		open = append(open, float64(bytes))
	}
	a.share = credit.FairShare(open, a.budget, a.share)
}
