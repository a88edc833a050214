package cache

import (
	"cmp"
	"slices"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
)

// A node never shows a key older than it has. So if a split takes away all holders of a state that it has shown, it
// would differ from its island until the heal. It gives the island that state, in a write that changes nothing else.
// If the link is too thin for that, it refuses those keys until they have crossed.

const (
	// A node sends a round of gifts, and pauses when they are answered. A round that took less than
	// the pause more than the quickest doubles the next, and any other halves it, which spares a thin link.
	leastGiftBytes = 8 << 10
	mostGiftBytes  = 128 << 10
	giftPause      = 200 * time.Millisecond
	giftWait       = 2 * time.Second
	// giftLimit is how long the node shows what it has yet to give. With the time that it takes
	// to find its island and a steady epoch, that is within the 30 s in which all nodes must agree.
	giftLimit = 20 * time.Second
	// giftOverhead is about what a request and its answer add to a key and its state.
	giftOverhead = 64
)

type gifts struct {
	// The keys were listed for this epoch, these records and this time.
	epoch epoch.Epoch
	lost  frontier.Frontier
	since int64

	keys   []string
	open   int // requests
	lookAt time.Duration
	sent   int           // bytes in the last round
	took   time.Duration // until its last answer
	least  time.Duration // that any round has taken, or 0

	dueAt time.Duration // of the keys that it has yet to give, or 0 if there are none
	stuck bool          // a state is too large to give

	entire bool              // the keys and the traces are all that was shown of lost
	given  frontier.Frontier // lost records of which the island now has all that this node has shown, but for the traces

	lostRows
}

// overdue reports whether the node has differed from its island for as long as it may.
func (g *gifts) overdue(now time.Duration) bool { return g.dueAt != 0 && now >= g.dueAt }

// Give is to be called while the followed epoch is steady. It sends nothing unless this node has shown
// records that no member has, so a change of keeper inside an island costs no write.
func (f *Front) Give(now time.Duration) {
	g := &f.gifts
	if now < g.lookAt || g.open > 0 || f.Direct() || f.Withholds() || !f.Barrier.Passable(now) {
		return
	}
	g.lookAt = now + giftPause
	o := f.Barrier.Following()
	has := f.Barrier.Reach().Union(o.Own())
	lost := f.seen.Load().Minus(has).Minus(*f.held.Load()) // in a merge, its keeper may follow the new epoch first
	// A key is read only if it was set after the debt, or in the island with no keeper. That wins over an older state.
	since, b := f.debt.before(), f.raise(&job{})
	barred := !has.Covers(b.floor)
	if o.Partial != nil {
		since, barred = max(since, o.Partial.Since), barred && b.floorTime >= o.Partial.Since
	}
	if len(lost) == 0 || barred { // below its floor, it shows nothing
		if *g = (gifts{lookAt: g.lookAt}); len(lost) > 0 {
			f.remembered = nil
		}
		return
	}
	if g.epoch != o.Epoch || !g.lost.Covers(lost) || since < g.since {
		g.epoch, g.lost, g.since, g.stuck = o.Epoch, lost, since, false
		if g.entire = since == 0; !f.listTraces(lost) {
			g.entire, g.given = false, nil
		}
		g.keys = slices.DeleteFunc(f.served.keys(), func(key string) bool {
			state, _, _ := f.served.get([]byte(key))
			return state.Within(has) || state.Stamp() < since
		})
		slices.SortStableFunc(g.keys, headsFirst)
	}
	if len(g.keys) == 0 && !g.stuck {
		if !g.allGiven && since == 0 {
			g.allGiven, g.givenOf, g.givenIn = true, lost, f.seen.Load().Minus(lost)
		}
		if f.Replica.Held().Covers(g.givenIn) {
			f.noteRowsGiven()
		}
		f.probeTraces(now)
		if g.dueAt = 0; g.entire {
			g.given = lost.Minus(f.resolved)
		}
		if f.Remote() && !f.keeper.lasting { // it may yet show what only that node remembers
			g.given = g.given.Minus(f.keeper.seen.Minus(f.keeper.fallback))
		}
		return
	}
	g.dueAt, g.least = cmp.Or(g.dueAt, now+giftLimit), min(cmp.Or(g.least, g.took), g.took)
	limit := g.sent / 2
	if g.took < g.least+giftPause {
		limit = g.sent * 2
	}
	limit = min(max(limit, leastGiftBytes), mostGiftBytes)
	for g.sent = 0; g.sent < limit && len(g.keys) > 0; g.keys = g.keys[1:] {
		key := g.keys[0]
		state, _, _ := f.served.get([]byte(key))
		g.sent += len(key) + state.Size() + giftOverhead
		f.give(now, key)
	}
}

// headsFirst orders gifts, since a row that is ahead of its head holds up reads.
func headsFirst(a, b string) int {
	return cmp.Compare(record.TopicOf([]byte(a)), record.TopicOf([]byte(b)))
}

// give sends a write that, like any other, carries what was shown of its key.
func (f *Front) give(now time.Duration, key string) {
	g := &f.gifts
	g.open++
	f.Write(now, &order.Request{Ops: []record.Op{order.Gift([]byte(key))}, Writer: record.WriterOf(f.ID), Deadline: now + giftWait, Done: func(o order.Outcome) {
		g.open, g.lookAt, g.took = g.open-1, f.now+giftPause, f.now-now
		if g.stuck = g.stuck || o.Reason.Code == refusal.Merging; o.Fate != order.Saved && o.Reason.Code != refusal.NoKeeper && o.Reason.Code != refusal.Merging {
			g.keys, g.lookAt, g.sent = append(g.keys, key), f.now+giftWait, 0
		}
	}})
}
