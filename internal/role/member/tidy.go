package member

import (
	"math"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/storage/store"
)

// tidyRows are looked at in each expireGap. So a deleted collection's rows go at the pace of keys that expire together.
const tidyRows = int(expireGap / endGap)

// tidying is a host's part in archiving and removing the cells that their heads hide, and in dropping the lives that show nothing.
type tidying struct {
	store.Tidier
	open   int // requests
	lookAt time.Duration
	tendAt time.Duration // likewise, for streams
	// merging keepers keep their streams' side runs open. joins says that some may have yet to be joined, and so the merge goes on.
	merging int
	joins   bool
	lives   struct {
		open, gained    int // requests; keys that have gained a deadline, which the drops must keep up with
		lookAt, retryAt time.Duration
		merged          frontier.Frontier // the records of other epochs that it held at the last retry
	}
}

// stepTending has the host join the streams that a merge has left forked. Their readers wait for that, so it has its own turn.
func (n *Node) stepTending(now time.Duration) (next time.Duration) {
	x, own := &n.expiry.tidying, n.replica.Store()
	if !own.HasLooseStreams() || !n.tidies() {
		x.merging, x.joins = 0, false
		return math.MaxInt64
	}
	merging := 0
	for range n.barrier.Awaiting {
		merging++
	}
	if merging < x.merging {
		x.tendAt = now
	}
	x.merging, x.joins = merging, x.joins || merging > 0
	if now >= x.tendAt {
		ops, atEnd := x.NextStreams(own, tidyRows)
		if x.tendAt = now + expireGap; atEnd {
			x.tendAt = now + tick
		}
		if len(ops) > 0 {
			soon := x.tendAt
			x.tendAt = now + expireEvery // unless one changes: the others lack rows that a merge has yet to bring
			n.front.Write(now, &order.Request{Ops: ops, Deadline: x.tendAt, Done: func(o order.Outcome) {
				if !atEnd || slices.ContainsFunc(o.Results, func(r record.Result) bool { return r.Status == record.Applied }) {
					x.tendAt = soon
				} else if merging == 0 && o.Fate == order.Saved {
					x.joins = false
				}
			}})
		}
	}
	return min(x.tendAt, now+tick)
}

func (n *Node) tidies() bool {
	_, hosting := n.duty.(*order.Host)
	return hosting && !n.duty.Sealed() && !n.retiring && n.whole()
}

func (n *Node) stepTidying(now time.Duration) (next time.Duration) {
	x, own := &n.expiry.tidying, n.replica.Store()
	if !own.Untidy() || !n.tidies() || x.open >= maxOpenEnds {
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

func (n *Node) stepLives(now time.Duration) (next time.Duration) {
	x, own := &n.expiry.tidying, n.replica.Store()
	l := &x.lives
	if !own.HasIdleLives() || !n.tidies() || l.open >= maxOpenEnds {
		return math.MaxInt64
	}
	if now < l.lookAt {
		return l.lookAt
	}
	if now >= l.retryAt {
		l.retryAt = now + expireEvery
		x.Retry()
		if merged := n.replica.Held().Minus(n.elector.Following().Own()); !slices.Equal(merged, l.merged) {
			l.merged = merged
			x.Merged()
		}
	}
	holders := new(record.Holders)
	if n.reclaimer != nil {
		holders = n.reclaimer.Holders()
	}
	ops := x.NextLives(own, min(tidyRows+l.gained, record.MaxOps), holders, n.replica.Held())
	if l.gained = max(l.gained-len(ops), 0); len(ops) > 0 {
		l.open++
		n.front.Write(now, &order.Request{Ops: ops, Deadline: now + expireEvery, Done: func(order.Outcome) { l.open-- }})
	}
	if l.lookAt = now + tick; own.HasLivesToLookAt() {
		l.lookAt = now + expireGap
	}
	return l.lookAt
}
