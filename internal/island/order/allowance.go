package order

import (
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/credit"
)

const (
	// heldTarget is how long a keeper would have writes wait for credit. That keeps the way to the host full until more come from their nodes.
	heldTarget = 40 * time.Millisecond
	// Credit comes unevenly, so the budget follows it over so many such times.
	smoothing = 8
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
	saved         int     // since countedAt
	counted       float64 // the budget then

	countedAt, heldAt time.Duration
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

// allot fits the budget to what is being saved while writes wait for credit, and lets it grow while none does. A stall leaves it as it is.
func (q *Requester) allot(now, roundTrip time.Duration) {
	a, oldest := &q.allowances, q.waiting.oldest()
	if oldest != nil && now-oldest.cameAt > heldTarget/2 {
		a.heldAt = now
	}
	elapsed := now - a.countedAt
	used := float64(q.openBytes-q.waiting.bytes) + float64(a.saved)*heldTarget.Seconds()/max(elapsed, heldTarget).Seconds()
	grown := used * min((now-a.heldAt).Seconds()/(smoothing*heldTarget).Seconds(), 2)
	grown = min(grown, a.counted+float64(a.saved)) // writes that are only on their way may be in a queue
	switch {
	case elapsed < heldTarget && grown < a.budget*5/4:
		return
	case a.heldAt < now:
		usual := usualRate * (max(roundTrip, time.Duration(q.answerTime)) + 2*heldTarget).Seconds()
		a.budget = max(a.budget+(usual-a.budget)*min(elapsed.Seconds()/forgetLimit.Seconds(), 1), grown)
	case a.saved > 0:
		a.budget += (used - a.budget) / smoothing
	}
	if elapsed >= heldTarget {
		a.saved, a.counted, a.countedAt = 0, a.budget, now
	}
	open := make([]float64, 0, 64)
	for _, bytes := range a.open {
		open = append(open, float64(bytes))
	}
	a.share = credit.FairShare(open, a.budget, a.share)
}
