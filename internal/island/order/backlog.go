package order

import (
	"maps"
	"slices"
	"sort"
	"time"
)

// A backlog has the calls that are in no series. They leave oldest first.
// A retry is older than all of them, though it comes last, so retries have a queue of their own.
type backlog struct {
	calls   []*call // as they came, with some that have left
	retries []*call // each behind the calls that are ahead of it in its lanes
	// The two queues take turns, since an overloaded node always has retries.
	retryNext bool

	// Lanes are traced only once a retry has come, and for each call only once.
	traced  int // so many of calls
	last    map[Lane]*call
	pruneAt int
}

func (b *backlog) add(c *call) {
	if c.held, b.calls = true, append(b.calls, c); c.Ops[0].Retried {
		b.trace()
		b.promote(c)
	}
}

func (b *backlog) trace() {
	if b.last == nil {
		b.last = map[Lane]*call{}
	} else if len(b.last) > b.pruneAt { // under a lasting overload the backlog is never empty
		maps.DeleteFunc(b.last, func(_ Lane, c *call) bool { return !c.held && c.after == nil })
		b.pruneAt = 2 * len(b.last)
	}
	for ; b.traced < len(b.calls); b.traced++ {
		if c := b.calls[b.traced]; c.held {
			for lane := range Lanes(c.session(), c.Ops) {
				if previous := b.last[lane]; previous != nil {
					c.after = append(c.after, previous)
				}
				b.last[lane] = c
			}
		}
	}
}

// promote also goes through calls that have been refused, since those ahead of them may still wait.
func (b *backlog) promote(c *call) {
	if c.promoted {
		return
	}
	c.promoted = true
	for _, previous := range c.after {
		b.promote(previous)
	}
	b.retries = append(b.retries, c)
}

// putFirst takes back calls that an epoch never ordered. No retry may pass those of its lanes.
func (b *backlog) putFirst(calls []*call) {
	for _, c := range calls {
		c.held = true
	}
	retries := b.retries
	// One that left as a retry may still have its old place too.
	places := map[*call]bool{}
	b.calls = slices.DeleteFunc(append(calls, b.calls...), func(c *call) bool {
		again := places[c]
		places[c], c.promoted, c.after = true, false, nil
		return again
	})
	b.retries, b.traced, b.last = nil, 0, nil
	for _, c := range retries {
		b.trace()
		b.promote(c)
	}
}

// oldest is the first call that came, or nil.
func (b *backlog) oldest() *call {
	for len(b.calls) > 0 && !b.calls[0].held {
		b.calls[0].after = nil
		b.calls[0], b.calls, b.traced = nil, b.calls[1:], max(b.traced-1, 0)
	}
	for len(b.retries) > 0 && !b.retries[0].held {
		b.retries[0], b.retries = nil, b.retries[1:]
	}
	if len(b.calls) == 0 {
		b.last = nil
		return nil
	}
	return b.calls[0]
}

// take removes the call whose turn it is. There must be one.
func (b *backlog) take() *call {
	c := b.oldest()
	if b.retryNext = !b.retryNext; b.retryNext && len(b.retries) > 0 {
		c = b.retries[0]
	}
	c.held = false
	return c
}

// within counts the calls that came in the span of time that begins with the oldest.
func (b *backlog) within(span time.Duration) int {
	end := b.oldest().cameAt + span
	return sort.Search(len(b.calls), func(i int) bool { return b.calls[i].cameAt > end })
}
