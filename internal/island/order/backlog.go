package order

import (
	"cmp"
	"container/heap"
	"maps"
	"slices"
	"time"

	"atoll/internal/data/record"
)

// lightRate is the bytes a second beyond which a session's writes fall ever further behind those of lighter ones.
const lightRate = OrdinaryRate / 4

// A backlog has the calls that are in no series. While they can all leave, they do so as they came. Once some must wait, each gets
// a rank: the time of its first try, or later if its session is heavy. None passes one of its lanes.
type backlog struct {
	calls  []*call // as they came, with some that have left
	bytes  int     // of those that are held
	added  uint64
	ranked int // so many of calls
	queue  byRank
	paidTo map[Session]time.Duration // at the lightRate

	// Lanes are traced only once a call is to pass another, and for each call only once.
	traced  int // so many of calls
	last    map[Lane]*call
	pruneAt int
}

// A place is a call's in the backlog.
type place struct {
	held   bool
	number uint64
	rank   time.Duration
	clear  bool    // all those ahead of it in its lanes have as good a rank
	after  []*call // those just ahead of it in its lanes
}

// byRank is a heap. A call whose rank improves is put in again.
type byRank []rankedCall

type rankedCall struct {
	rank time.Duration
	*call
}

func (h byRank) Len() int      { return len(h) }
func (h byRank) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h byRank) Less(i, j int) bool {
	return h[i].rank < h[j].rank || h[i].rank == h[j].rank && h[i].number < h[j].number
}
func (h *byRank) Push(c any) { *h = append(*h, rankedCall{c.(*call).rank, c.(*call)}) }
func (h *byRank) Pop() any {
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return nil
}

func (b *backlog) add(c *call) {
	b.added++
	c.place, b.calls, b.bytes = place{held: true, number: b.added}, append(b.calls, c), b.bytes+c.size
}

func (b *backlog) remove(c *call) {
	if c.held {
		c.held, b.bytes = false, b.bytes-c.size
	}
}

// rank ranks the new calls. In an overload nearly all are retries, so that counts for nothing.
func (b *backlog) rank(overloaded bool) {
	if b.paidTo == nil {
		b.paidTo = map[Session]time.Duration{}
	}
	for ; b.ranked < len(b.calls); b.ranked++ {
		c := b.calls[b.ranked]
		if !c.held {
			continue
		}
		c.rank = min(max(b.paidTo[c.session()], c.cameAt)+time.Duration(c.size)*time.Second/lightRate, c.Deadline)
		if b.paidTo[c.session()] = c.rank; !c.ordinary {
			c.rank += 4 * sweepEvery // so it is shed before any ordinary one
		}
		if !overloaded {
			c.rank -= c.lead()
		}
		heap.Push(&b.queue, c)
	}
	b.prune()
}

// lead is how far a call goes ahead of others that came with it. A compare-and-set takes two trips in a row,
// one for the writes ahead of its read and one of its own, so it must not wait out the backlog for each.
// It passes plain retries too, since nothing marks it as a retry if only its read was refused.
func (c *call) lead() (lead time.Duration) {
	if c.retried() {
		lead = c.age()
	}
	if c.hurries() || c.ordinary && c.Ops[0].Cond != record.Always {
		lead += c.life() * 3 / 2
	}
	return lead
}

// heavy reports whether a call is ranked further back than a small one of a quiet session can be.
func (c *call) heavy() bool { return c.rank-c.cameAt > 5*sweepEvery }

// prune is for a lasting overload, in which the backlog is never empty.
func (b *backlog) prune() {
	size := func() int { return len(b.queue) + len(b.paidTo) + len(b.last) }
	if size() <= b.pruneAt || len(b.calls) == 0 {
		return
	}
	b.queue = slices.DeleteFunc(b.queue, func(c rankedCall) bool { return !c.held })
	heap.Init(&b.queue)
	maps.DeleteFunc(b.paidTo, func(_ Session, to time.Duration) bool { return to < b.calls[len(b.calls)-1].cameAt })
	maps.DeleteFunc(b.last, func(_ Lane, c *call) bool { return !c.held && c.after == nil })
	b.pruneAt = 2 * size()
}

func (b *backlog) trace() {
	if b.last == nil {
		b.last = map[Lane]*call{}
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

// promote gives c and all ahead of it in its lanes a rank at least so good. It also goes through calls that have been refused.
func (b *backlog) promote(c *call, rank time.Duration) {
	if c.clear && c.rank <= rank {
		return
	}
	if c.clear = true; c.rank != rank {
		if c.rank = rank; c.held {
			heap.Push(&b.queue, c)
		}
	}
	for _, previous := range c.after {
		b.promote(previous, rank)
	}
}

// putFirst takes back calls that an epoch never ordered.
func (b *backlog) putFirst(calls []*call) {
	calls = append(calls, slices.DeleteFunc(b.calls, func(c *call) bool { return !c.held })...)
	slices.SortFunc(calls, func(c, d *call) int { return cmp.Compare(c.number, d.number) })
	*b = backlog{added: b.added}
	for _, c := range calls {
		b.add(c)
	}
}

// oldest is the first call that came, or nil.
func (b *backlog) oldest() *call {
	for len(b.calls) > 0 && !b.calls[0].held {
		b.calls[0].after = nil
		b.calls[0], b.calls, b.traced, b.ranked = nil, b.calls[1:], max(b.traced-1, 0), max(b.ranked-1, 0)
	}
	if len(b.calls) == 0 {
		*b = backlog{calls: b.calls, added: b.added}
		return nil
	}
	return b.calls[0]
}

// next is the call whose turn it is, or nil.
func (b *backlog) next(overloaded bool) *call {
	oldest := b.oldest()
	if len(b.queue) == 0 {
		return oldest
	}
	for b.rank(overloaded); ; {
		switch first := b.queue[0]; {
		case !first.held:
			heap.Pop(&b.queue)
		case first.clear || first.call == oldest:
			return first.call
		default:
			b.trace()
			b.promote(first.call, first.rank)
		}
	}
}

// take removes the next call. Nothing is ahead of it in its lanes.
func (b *backlog) take(c *call) {
	b.remove(c)
	c.after = nil
}

// Hurry is a request that goes no further than the keeper, where it takes its session's held writes to the front. It is for a read that
// waits behind them. Its app may be trying a compare-and-set again, and would otherwise begin only when the backlog has gone.
func Hurry(key []byte, session uint32) *Request {
	return &Request{Ops: []record.Op{{Kind: record.Read, Cond: record.IfAbsent, Key: key, Waited: 1}}, Session: session, Done: func(Outcome) {}}
}

// hurries tells such a request by its condition, which no other read has.
func (r *Request) hurries() bool {
	return r.Ops[0].Kind == record.Read && r.Ops[0].Cond == record.IfAbsent
}
