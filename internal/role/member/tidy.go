package member

import (
	"math"
	"slices"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/storage/store"
)

// tidyRows are looked at in each expireGap. So a deleted collection's rows go at the pace of keys that expire together.
const tidyRows = int(expireGap / endGap)

// tidying is a host's part in ending the rows that their heads hide.
type tidying struct {
	store.Tidier
	open   int // requests
	lookAt time.Duration
}

func (n *Node) stepTidying(now time.Duration) (next time.Duration) {
	x, own := &n.expiry.tidying, n.replica.Store()
	if _, hosting := n.duty.(*order.Host); !hosting || !own.Untidy() || n.duty.Sealed() || n.retiring || !n.whole() || x.open >= maxOpenEnds {
		return math.MaxInt64
	}
	if now < x.lookAt {
		return x.lookAt
	}
	x.lookAt = now + expireGap
	if ops := x.Next(own, tidyRows, x.open == 0); len(ops) > 0 {
		x.open++
		n.front.Write(now, &order.Request{Ops: ops, Deadline: now + expireEvery, Done: func(o order.Outcome) {
			if x.open--; o.Fate != order.Saved || slices.ContainsFunc(o.Results, func(r record.Result) bool { return r.Status != record.Applied }) {
				x.Failed()
			}
		}})
	} else if !x.InRound() {
		x.lookAt = now + tick
	}
	return x.lookAt
}
