package order

import (
	"math"
	"time"

	"atoll/internal/data/record"
)

// A record has its key's whole state, and in a split a busy counter gathers kilobytes of claims. With a record for each
// increment, a few such keys would be most of the feed. So a batch has such a state once, at its end. While that
// still takes much, increments wait for others to share a batch with. See journal/decisions/busy-counters.md.
const (
	// largeCounter is a State.Size: about 16 claims, or 300 bytes of a batch.
	largeCounter = 1 << 10
	// No increment waits in a period until such states have taken freeInPeriod, also by State.Size.
	counterPeriod, freeInPeriod = 100 * time.Millisecond, 64 << 10
	// sizeInBatch is about how many times smaller than that a state is in a batch.
	sizeInBatch = 4
)

type largeCounters struct {
	owed      [][]byte // the keys whose states must end this batch
	owedBytes int

	lastOwed map[string]uint64 // in this period: the first seq of the last batch that has owed each key
	spent    int
	until    time.Duration
	waiting  []*waiter
}

func onlyIncrement(steps []step) bool {
	return len(steps) == 1 && steps[0].op.Kind == record.Incr && !record.IsRow(steps[0].op.Key)
}

// putsOff reports whether the next entry is an increment that leaves its state to the batch's end.
func (s *sequencer) putsOff(key []byte, state record.State, hidden []record.Sibling) bool {
	if !onlyIncrement(s.request) || len(hidden) > 0 || s.ahead.phase != notAhead || state.Size() < largeCounter ||
		!state.HasSibling(s.builder.Next()) || state.HasHead() {
		return false
	}
	c := &s.counters
	if c.lastOwed == nil {
		c.lastOwed, c.until = map[string]uint64{}, s.now+counterPeriod
	}
	if c.lastOwed[string(key)] != s.next.Seq {
		c.lastOwed[string(key)], c.owed = s.next.Seq, append(c.owed, key)
		c.spent, c.owedBytes = c.spent+state.Size(), c.owedBytes+state.Size()/sizeInBatch
	}
	return true
}

// addOwedStates ends a batch.
func (s *sequencer) addOwedStates() {
	c := &s.counters
	for _, key := range c.owed {
		s.builder.Add(key, s.pending.get(key), nil)
	}
	c.owed, c.owedBytes = nil, 0
}

// gathers reports whether a request should wait for the next period.
func (s *sequencer) gathers(steps []step) bool {
	c := &s.counters
	if c.spent < freeInPeriod || !onlyIncrement(steps) || s.ahead.phase != notAhead || s.waiters.steps >= maxWaitingSteps {
		return false
	}
	turn, last := &steps[0].op.Turn, c.lastOwed[string(steps[0].op.Key)]
	return last != 0 && last != s.next.Seq && (turn.None() || s.stamp+counterPeriod.Milliseconds() < turn.Ceiling)
}

// stepCounters ends a period.
func (s *sequencer) stepCounters() {
	if c := &s.counters; c.lastOwed != nil && s.now >= c.until {
		for _, w := range c.waiting {
			s.waiters.release(w)
		}
		*c = largeCounters{}
	}
}

func (c *largeCounters) wakeAt() time.Duration {
	if len(c.waiting) == 0 {
		return math.MaxInt64
	}
	return c.until
}
