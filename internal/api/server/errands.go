package server

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// A node repeats each receipt and release until a host has done it. The one that can may be in another island.
// Each key has its own queue, so one that a merge holds back delays no other.

const (
	// gatherFor lets the receipts of a busy key share a write.
	gatherFor = 5 * time.Millisecond
	// An errand that a host cannot settle is sent again after twice as long each time, and soon again in each new epoch.
	firstPause, longestPause = 100 * time.Millisecond, 10 * time.Minute
	// rollAnswers leave a host time to ask its island how the pop's epoch ended.
	rollAnswers = 3
	// maxErrandOps bounds a request.
	maxErrandOps = 8
	// lastErrandsWait is how long a stop waits for a host to take them.
	lastErrandsWait = 1500 * time.Millisecond
)

type errands struct {
	mu    sync.Mutex
	byKey map[popKey]*errandQueue
	fresh atomic.Int64 // those that a host may well settle at once
}

type errandQueue struct {
	added []*errand // under the lock of errands
	wake  chan struct{}
}

type errand struct {
	collection.Settlement
	doubt             *popDoubt // nil if no client waits for it
	end, dueAt, pause time.Duration
	answers           int // of hosts that could not settle it
	done              bool
}

// settle queues a receipt or a release for each of some keys.
func (s *Server) settle(what collection.Settlement, doubt *popDoubt, keys ...popKey) {
	e, end := &s.errands, s.backend.Now()+collection.HoldKept
	e.fresh.Add(int64(len(keys)))
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, key := range keys {
		q := e.byKey[key]
		if q == nil {
			q = &errandQueue{wake: make(chan struct{}, 1)}
			e.byKey[key] = q
			go s.runErrands(key, q)
		}
		q.added = append(q.added, &errand{Settlement: what, doubt: doubt, end: end})
		select {
		case q.wake <- struct{}{}:
		default:
		}
	}
}

// take adds a queue's new errands to the open ones. If there are none at all, the queue has ended.
func (e *errands) take(key popKey, open []*errand) []*errand {
	e.mu.Lock()
	defer e.mu.Unlock()
	q := e.byKey[key]
	if open, q.added = append(open, q.added...), nil; len(open) == 0 {
		delete(e.byKey, key)
	}
	return open
}

func (s *Server) runErrands(key popKey, q *errandQueue) {
	var open []*errand
	var epoch uint64
	for !s.poller.closed.Load() {
		time.Sleep(gatherFor)
		if open = s.errands.take(key, open); len(open) == 0 {
			return
		}
		mesh, now, wait := s.backend.Status(), s.backend.Now(), secondTry
		var due []*errand
		for _, e := range open {
			if mesh.Tag != epoch {
				e.pause, e.dueAt = 0, 0
			}
			if wait = min(wait, e.dueAt-now); now >= e.dueAt && len(due) < maxErrandOps*collection.MaxSettlements {
				due = append(due, e)
			}
		}
		if epoch = mesh.Tag; len(due) > 0 {
			s.sendErrands(key, due, mesh.Merging)
			open = slices.DeleteFunc(open, func(e *errand) bool { return e.done })
			continue
		}
		select {
		case <-q.wake:
		case <-time.After(wait):
		}
	}
}

func (s *Server) sendErrands(key popKey, due []*errand, merging bool) {
	var ops []record.Op
	for some := range slices.Chunk(due, collection.MaxSettlements) {
		settlements := make([]collection.Settlement, len(some))
		for i, e := range some {
			settlements[i] = e.Settlement
		}
		ops = append(ops, collection.SettleOp(key.of, []byte(key.key), settlements))
	}
	outcome := make(chan order.Outcome, 1)
	s.send(ops, func(o order.Outcome) { outcome <- o })
	o := <-outcome
	now, saved := s.backend.Now(), o.Fate == order.Saved
	for i, e := range due {
		wasFresh := e.answers < rollAnswers
		if saved && collection.Settled(o.Results[i/collection.MaxSettlements], i%collection.MaxSettlements) {
			e.done = true
			e.doubt.settleKey()
		} else if e.answers += bit(saved); wasFresh && e.answers == rollAnswers {
			e.doubt.last()
		}
		if e.done = e.done || now >= e.end; wasFresh && (e.done || e.answers == rollAnswers) {
			s.errands.fresh.Add(-1)
		}
		if e.pause = min(cmp.Or(2*e.pause, firstPause), longestPause); !saved || merging {
			e.pause = min(e.pause, secondTry/2)
		}
		e.dueAt = now + e.pause
	}
}

// awaitErrands is the end of a stop. What it leaves stays in ATOLL.POPPED.
func (s *Server) awaitErrands() {
	for end := time.Now().Add(lastErrandsWait); s.errands.fresh.Load() > 0 && !s.backend.Hopeless() && time.Now().Before(end); {
		time.Sleep(gatherFor)
	}
}

// send runs a request of the node's own.
func (s *Server) send(ops []record.Op, done func(order.Outcome)) {
	s.backend.Write(&order.Request{Ops: ops, Deadline: s.backend.Now() + s.hold, Done: done})
}
