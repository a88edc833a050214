package order

import (
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// glimpseWait is how long a write may wait for its key's state, and so hold up its lanes. A retry finds the answer there.
const glimpseWait = time.Second

// OnItsWay refuses a write that depends on a key which the other side of a merge may have changed.
const OnItsWay = "the key is still on its way from the other side of a merge"

// A Glimpse gives the state that op must build on, from records that are in the island and that
// neither this node nor the host has yet. It reports false until it knows. It sets op.Unasked.
// A Blind op builds only on the records that its request Follows.
type Glimpse func(now time.Duration, op *record.Op, follows frontier.Frontier) (_ record.State, ok bool)

// An aside has the calls that wait for a Glimpse, and those behind them in their lanes. The others go on.
// They are older than all that waits, and are looked at again only at each sweep, since a storm has thousands.
type aside struct {
	calls []*call
	lanes lanesInUse
}

// putBack returns the calls that were set aside to the front of the queue.
func (q *Requester) putBack() {
	if len(q.aside.calls) > 0 {
		q.waiting, q.aside = append(q.aside.calls, q.waiting...), aside{}
	}
}

// setAside reports whether c cannot be sent now. Otherwise c has the states that it must carry.
func (q *Requester) setAside(now time.Duration, c *call, glimpse Glimpse) (waits bool) {
	a := &q.aside
	if c.glimpsed = c.glimpsed[:0]; c.answered {
		return false
	}
	for i := 0; glimpse != nil && i < len(c.Ops); i++ { // all of them, so that all are asked for together
		state, ok := glimpse(now, &c.Ops[i], c.Follows)
		c.glimpsed, waits = append(c.glimpsed, state), waits || !ok
	}
	switch {
	case waits && c.asideAt == 0:
		c.asideAt = now
	case waits && now-c.asideAt >= glimpseWait:
		q.refuse(c, OnItsWay)
		return true
	case !waits && (a.lanes == nil || !a.lanes.meets(c)):
		return false
	}
	if a.lanes == nil {
		a.lanes = lanesInUse{}
	}
	a.calls = append(a.calls, c)
	a.lanes.add(c)
	return true
}

// needsHostsCopy reports whether op depends on more than its request carries.
func needsHostsCopy(op record.Op) bool {
	return op.Unasked || !op.Kind.Plain() && op.Kind != record.Fill && op.Kind != record.Guard
}
