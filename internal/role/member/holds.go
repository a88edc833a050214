package member

import (
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/storage/store"
)

// holdSweeps is a host's part in ending the holds that no node has settled in a week.
type holdSweeps struct {
	store.HoldSweep
	at   time.Duration
	busy bool
}

// sweepHolds leaves each start as long as an ID has, since the mesh clock can leap then.
func (n *Node) sweepHolds(now time.Duration) (next time.Duration) {
	x := &n.expiry.holds
	if now < x.at {
		return x.at
	} else if x.busy {
		return now + tick
	}
	done := x.at == 0 || !n.tidies()
	if !done {
		var ops []record.Op
		if ops, done = x.Next(n.replica.Store(), n.clock.Now(now)-collection.HoldKept.Milliseconds()); len(ops) > 0 {
			x.busy = true
			n.front.Write(now, &order.Request{Ops: ops, Deadline: now + expireEvery, Done: func(order.Outcome) { x.busy = false }})
		}
	}
	if x.at = now + tick; done {
		x.at = now + record.KeepTime
	}
	return x.at
}
