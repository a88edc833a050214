package member

import (
	"math"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/island/fresh"
	"atoll/internal/island/order"
)

// When a merge drops an island's clock, its keepers know the error, and which records have it.
// So they restore the values that have lost by that error alone; see record.Misdating.
type reordering struct {
	followed fresh.Reading // at boot time zero
	opening  *epoch.Opening
	epochs   frontier.Frontier // the logs of those that the node has followed on that clock

	work  *record.Misdating // nil if there is none
	dueAt time.Duration
	row   int
	open  bool // a request
}

// reorderAfter lets the merge that has dropped the clock show its backlog.
const reorderAfter = time.Second

func (n *Node) stepReordering(now time.Duration) (next time.Duration) {
	r := &n.expiry.reordering
	n.noteStamping(now)
	if r.work == nil || r.open || n.retiring {
		return math.MaxInt64
	} else if now < r.dueAt {
		return r.dueAt
	} else if !n.hasMerged() {
		r.dueAt = now + tick
		return r.dueAt
	}
	work := r.work
	work.Now, work.Whole = n.clock.Now(now), n.view.Absent == 0
	ops, row := n.replica.Store().Reorder(r.row, work)
	advance := func() {
		if r.row = row; row == 0 {
			r.work = nil
		}
	}
	if r.dueAt, r.open = now+expireGap, len(ops) > 0; !r.open {
		advance()
		return r.dueAt
	}
	n.front.Write(now, &order.Request{Ops: ops, Deadline: now + expireEvery, Done: func(o order.Outcome) {
		if r.open = false; o.Fate == order.Saved && r.work == work {
			advance()
		}
	}})
	return r.dueAt
}

// noteStamping keeps track of the records that the present clock stamps, and begins the work if that is dropped.
func (n *Node) noteStamping(now time.Duration) {
	r, clock := &n.expiry.reordering, n.clock.Read(0)
	if !r.followed.SameClock(clock) {
		r.work = nil
		if lead := r.followed.StampsOver(clock); lead != 0 && n.whole() {
			r.work = &record.Misdating{Records: r.epochs.Intersect(n.replica.Held()), Lead: lead}
		}
		r.epochs, r.opening, r.row, r.dueAt = nil, nil, 0, now+reorderAfter
	}
	if o := n.elector.Following(); o != r.opening && n.clock.Running() && n.barrier.Proved() {
		r.opening, r.epochs = o, r.epochs.Union(o.Own())
	}
	r.followed = clock
}
