package server

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/storage/store"
)

// The host refuses a request whole. So a command shares one only if, as far as its node knows, it cannot get the others refused.

const (
	// requestOldBytes keeps one command's keys from making a request too large for the others, or slow.
	requestOldBytes = 256 << 10
	// A request's keys cannot reach that with values of up to smallValueBytes.
	smallValueBytes = requestOldBytes / requestOps
	// suspectFor outlasts an app's retries.
	suspectFor = time.Minute
	// Past so many keys, each list below starts anew.
	maxNotedKeys = 4096
)

// unanswered is what a connection's writes in flight will have made of some keys, by their hashes. The store does not show that yet.
type unanswered map[uint64]comingValue

type comingValue struct {
	bytes int
	stock bool
}

// keysHold gives the bytes that the keys of ops may hold, and whether they need a request of their own.
func (c *conn) keysHold(ops []record.Op) (old int, alone bool) {
	own := c.server.backend.Store()
	if len(c.queue) == 1 || len(c.unanswered) > maxNotedKeys {
		c.unanswered = nil
	}
	// With no keeper, one write that needs its key's past refuses its whole request. So does one that makes a full store larger.
	// A question may be put to the host more than once.
	if own == nil || ops[0].Kind == record.Ask {
		return 0, true
	}
	alone = c.server.cfg.Tight != nil && c.server.cfg.Tight() || c.server.suspects.has(ops, c.now)
	for i := range ops {
		op, size := &ops[i], 0
		if len(c.queue) > 1 {
			size = c.sizeOf(own, op.Key)
		}
		if old += size; op.Kind.Edits() || op.Kind == record.Copy { // its record may be as large as any value, and 16 of those fit a batch
			old += requestOldBytes / 16
		}
		// A query may use up a request's limits. A SET of a stock must share no outcome, which would pass for its OK.
		// The host may refuse a closed client's transfer, to spare another node's write.
		alone = alone || op.Kind >= record.Select || op.Joint || op.Several && c.hungUp || op.Kind == record.Copy && own.HasCollections() ||
			len(c.queue) > 1 && (op.Several && op.Kind.MovesStock() || (op.Several || order.Blind(*op)) && c.mayBeStock(own, op.Key))
		c.noteComing(own, op, size)
	}
	return old, alone
}

// prefetchWrites lets the waits for the memory of k's key and of the next writes' keys overlap. Most commands name theirs first.
func (c *conn) prefetchWrites(k *call) {
	own := c.server.backend.Store()
	if k.prefetched || own == nil || len(c.queue)-c.passed < 2 {
		return
	}
	keys := make([][]byte, 0, 32)
	for i := c.passed; i < len(c.queue) && i-c.passed < cap(keys); i++ {
		if next := &c.queue[i]; next.is(write) && len(next.args) > 1 {
			keys, next.prefetched = append(keys, next.args[1]), true
		}
	}
	own.PrefetchReads(keys)
}

func (c *conn) sizeOf(own *store.Store, key []byte) int {
	if c.unanswered == nil {
		return own.Size(key)
	}
	return max(own.Size(key), c.unanswered[hashKey(key)].bytes)
}

func (c *conn) mayBeStock(own *store.Store, key []byte) bool {
	return !record.IsRow(key) && (c.unanswered != nil && c.unanswered[hashKey(key)].stock || own.IsStock(key))
}

func (c *conn) noteComing(own *store.Store, op *record.Op, before int) {
	v := comingValue{len(op.Value), op.Kind == record.Supply}
	switch op.Kind {
	case record.Append:
		v.bytes += before
	case record.SetRange:
		v.bytes += int(min(op.Delta, record.MaxValueBytes))
	case record.Copy:
		v.bytes = c.sizeOf(own, op.Match)
	}
	if v.bytes <= smallValueBytes && !v.stock {
		return
	}
	if c.unanswered == nil {
		c.unanswered = unanswered{}
	}
	was := c.unanswered[hashKey(op.Key)]
	c.unanswered[hashKey(op.Key)] = comingValue{max(was.bytes, v.bytes), was.stock || v.stock}
}

// suspects are the keys of shared requests that got a final refusal all the same. Their next tries go alone, and so get their own outcomes.
type suspects struct {
	until atomic.Int64
	mu    sync.Mutex
	keys  map[uint64]bool
}

func (s *suspects) add(ops []record.Op, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if int64(now) >= s.until.Load() || len(s.keys) > 16*maxNotedKeys {
		s.keys = map[uint64]bool{}
	}
	for i := range ops {
		s.keys[hashKey(ops[i].Key)] = true
	}
	s.until.Store(int64(now + suspectFor))
}

func (s *suspects) has(ops []record.Op, now time.Duration) bool {
	if int64(now) >= s.until.Load() {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(ops, func(op record.Op) bool { return s.keys[hashKey(op.Key)] })
}
