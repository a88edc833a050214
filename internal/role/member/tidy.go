package member

import (
	"math"
	"slices"
	"time"

	"atoll/internal/data/collection"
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
	open    int // requests
	lookAt  time.Duration
	tendAt  time.Duration // likewise, for streams
	streams struct {
		merging int // this node and its host, if a merge has yet to bring them records
		// A merge goes on until a whole round has found no stream to join.
		unjoined, inRound bool
		announced         bool // it has had a loose stream meanwhile. That is said once, to spare adverts
	}
	lives struct {
		open, gained    int // requests; keys that have gained a deadline, which the drops must keep up with
		lookAt, retryAt time.Duration
		merged          frontier.Frontier // the records of other epochs that it held at the last retry
	}
}

// stepTending has the host join the streams that a merge has left forked. Their readers wait for that, so it has its own turn.
// Every keeper looks at its own, to know when they are joined.
func (n *Node) stepTending(now time.Duration) (next time.Duration) {
	x, merging := &n.expiry.tidying, 0
	s := &x.streams
	if n.barrier.Merging() {
		merging++
	}
	for node := range n.barrier.Awaiting {
		if o := n.elector.Following(); o != nil && node == o.Epoch.Host {
			merging++
		}
	}
	if merging != s.merging {
		x.tendAt = now
	}
	if s.merging = merging; merging > 0 {
		s.unjoined, s.inRound = true, true
	}
	next = math.MaxInt64
	if n.replica.Store().HasLooseStreams() && n.whole() {
		n.tendStreams(now)
		next = min(x.tendAt, now+tick)
	} else if merging == 0 {
		s.unjoined, s.inRound, x.tendAt = false, false, now
	}
	s.announced = n.hasUnjoined()
	n.mesh.AnnounceUnjoined(s.announced)
	return next
}

func (n *Node) tendStreams(now time.Duration) {
	x, gate := &n.expiry.tidying, n.lease.Gate()
	s := &x.streams
	if now < x.tendAt {
		return
	}
	found := x.NextStreams(n.replica.Store(), tidyRows, collection.Budget{Parted: gate.Parts(n.replica.Seen()), Coming: gate.Coming()})
	s.inRound, x.tendAt = s.inRound || found.Joins, now+expireGap
	if found.AtEnd {
		s.unjoined, s.inRound, x.tendAt = s.unjoined && s.inRound, false, now+tick
	}
	if found.AtEnd && len(found.Ops) == 0 && s.merging == 0 { // a split holds back the rows of any that are left
		x.tendAt = now + expireEvery
	}
	if len(found.Ops) > 0 && n.tidies() {
		soon := x.tendAt
		x.tendAt = now + expireEvery // unless one changes: the others lack rows that a merge has yet to bring
		n.front.Write(now, &order.Request{Ops: found.Ops, Deadline: x.tendAt, Done: func(o order.Outcome) {
			if !found.AtEnd || slices.ContainsFunc(o.Results, func(r record.Result) bool { return r.Status == record.Applied }) {
				x.tendAt = soon
			}
		}})
	}
}

// hasUnjoined reports whether a merge has left readers of this node's copy waiting for a stream to be joined.
func (n *Node) hasUnjoined() bool {
	s := &n.expiry.tidying.streams
	return s.unjoined && (s.announced || n.replica.Store().HasLooseStreams())
}

// readsUnjoined is hasUnjoined, for the copy that serves this node's apps.
func (n *Node) readsUnjoined() bool {
	source := n.view.Member(n.sentTo.Node)
	return n.hasUnjoined() || source != nil && source != n.view.Self && source.Unjoined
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
