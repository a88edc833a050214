package member

import (
	"math"
	"time"

	"atoll/internal/island/fresh"
	"atoll/internal/island/order"
)

// An island that guessed the time too far ahead has set its deadlines as much too late. When a merge drops that
// clock, its keepers know by how much, and have those keys. So they bring the deadlines forward, by ordinary writes.

type droppedClock struct {
	followed, dropped fresh.Reading // at boot time zero. dropped is zero once the work is done
	dueAt             time.Duration
	row               int
	open              bool // a request
}

func (n *Node) stepDroppedClock(now time.Duration) (next time.Duration) {
	d, clock := &n.expiry.droppedClock, n.clock.Read(0)
	if d.followed.LeadOver(clock) > 0 {
		d.dropped, d.dueAt, d.row = d.followed, now+clocksMeet, 0 // the host may yet take the dropped one
	}
	if d.followed = clock; d.dropped == (fresh.Reading{}) || d.open {
		return math.MaxInt64
	}
	if now < d.dueAt {
		return d.dueAt
	}
	own, lead := n.replica.Store(), d.dropped.LeadOver(clock)
	if lead == 0 || own.Timed() == 0 || n.retiring {
		d.dropped = fresh.Reading{}
		return math.MaxInt64
	}
	dropped := d.dropped
	ops, row := own.Hasten(d.row, dropped.Setting(), lead)
	advance := func() {
		if d.row = row; row == 0 {
			d.dropped = fresh.Reading{}
		}
	}
	if d.dueAt, d.open = now+max(expireGap, time.Duration(len(ops))*endGap), len(ops) > 0; !d.open {
		advance()
		return d.dueAt
	}
	n.front.Write(now, &order.Request{Ops: ops, Deadline: now + expireEvery, Done: func(o order.Outcome) {
		if d.open = false; o.Fate == order.Saved && d.dropped == dropped {
			advance()
		}
	}})
	return d.dueAt
}
