package order

import (
	"slices"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

const (
	// An offer is repeated after twice as long each time, and no sooner than a thin link
	// could carry it. Copies would otherwise fill the queue in which the first one waits.
	firstRepeat, lastRepeat = 200 * time.Millisecond, 1600 * time.Millisecond
	repeatRate              = 256 << 10 // bytes a second
)

// A TailOffer sends the host those batches of a former standby's tail that it lacks, until they
// have come back through the feed. Any of them may have been saved and then lost with its host.
// Its zero value is for a new epoch or a new route.
type TailOffer struct {
	sent     frontier.Frontier // since the last repeat
	repeatAt time.Duration
	pause    time.Duration
}

// Postpone is for a time at which there is a queue on the way to the host. The last offer is probably in it.
func (o *TailOffer) Postpone(now time.Duration) {
	if o.pause > 0 {
		o.repeatAt = now + o.pause
	}
}

// Step sends what is due, and may reorder tail. What the feed has upstream goes last: a node
// that cannot write never takes that out of its tail, and must still hand over the rest.
func (o *TailOffer) Step(now time.Duration, to epoch.Tag, tail []record.Batch, hostHolds, upstream frontier.Frontier, sendUp func(msg []byte)) {
	place := func(b record.Batch) int {
		if upstream.HasRange(b.Range) {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(tail, func(a, b record.Batch) int { return place(a) - place(b) })
	repeat := now >= o.repeatAt
	if repeat {
		o.sent = nil
	}
	open := 0
	for _, b := range tail {
		if open < maxUnsyncedBytes && !hostHolds.HasRange(b.Range) {
			if open += len(b.Data); !o.sent.HasRange(b.Range) {
				o.sent = o.sent.Add(b.Range)
				sendUp(append(to.Message(wire.KindTail), b.Data...))
			}
		}
	}
	if repeat && open > 0 {
		o.pause = min(max(2*o.pause, firstRepeat, time.Duration(open)*time.Second/repeatRate), lastRepeat)
		o.repeatAt = now + o.pause
	}
}
