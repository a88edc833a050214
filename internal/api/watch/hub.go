// Package watch tells a node's watchers of changes to keys.
//
// A Hub reads the changes that any of its watchers wants, one page after another,
// and hands them out. Each page is an ordinary read, on a keeper and on a cache, so
// it is fresh or refused, and never goes back. No keeper remembers a watcher: the
// hub keeps its own position, and what it has had, from which any keeper can go on.
//
// A watcher with too much unread gets nothing more until it has room. It then
// sweeps its keys for those that have changed, as it did for their first values.
// A value that waits for its watcher gives way to the next, so none leaves the hub out of date.
//
// A watcher of notices gets one for each write, except between Stale and Fresh.
package watch

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/glob"
	"atoll/internal/data/refusal"
	"atoll/internal/role/cache"
	"atoll/internal/storage/store"
)

const (
	// A poll is answered within heartbeat even if nothing changes, or given up after
	// pollLimit. A new subscription may wait for two, within a command's time.
	heartbeat = 200 * time.Millisecond
	pollLimit = 1150 * time.Millisecond
	// lagLimit is how long a watcher may lack a change that a read would show, or
	// reads may be held, and not be told. A split holds them for about a second.
	lagLimit = 2 * time.Second
	// A hub that is behind sets a goal this often, to know how far.
	goalEvery = lagLimit / 20
	maxGoals  = 32
	// backstop is how long past a deadline the hub waits for a node that is stuck.
	backstop   = 50 * time.Millisecond
	pollPause  = time.Millisecond // lets changes gather on a busy node
	retryPause = 50 * time.Millisecond

	// A keeper takes in all the patterns at each change. Past these limits they are made wider.
	pollPatternBytes = 128 << 10
	maxPatternCost   = 256
)

// A Node is what a Hub reads from.
type Node interface {
	Now() time.Duration
	Read(r *cache.Read)
	Seen() frontier.Frontier
}

// A Hub serves all the watchers of one node. Its exported methods, and a
// Watcher's, may be called from any goroutine.
type Hub struct {
	node Node
	// after runs do once d has passed. It runs one function at a time, and those
	// with no delay in order. All else in this package runs there.
	after func(d time.Duration, do func())

	room   int64
	unread atomic.Int64 // bytes, of all watchers; an update counts for each that shares it

	watchers []*Watcher
	index    index
	match    glob.Set // covers what they want
	changed  bool     // since index and match were made
	joining  []*Watcher
	stale    []*Watcher // have been told so
	sweeper

	at        store.Position
	have      frontier.Frontier // every state within it has been handed out
	past      frontier.Frontier // until it first catches up: what every read since its start had to reflect
	goals     []goal            // oldest first; none once the hub has caught up
	doneTo    time.Duration     // so has every change from before this
	poll      *poll             // in flight
	refused   bool              // the last poll was
	servedAt  time.Duration     // the last that was not; see noteServed
	abreastAt time.Duration     // when the last poll began that had all which the node had shown
	ahead     frontier.Frontier // shown before its present keeper's first page, which made up for that
	pollAt    time.Duration
	gapAt     time.Duration // of the last page that may have left out a write
	alarms    struct{ poll, sweep, backstop, lag time.Duration }
}

// A poll is a read of the next changes.
type poll struct {
	began, deadline time.Duration
	seen            frontier.Frontier // by the node, as it began
	joins           []join            // wishes that come into force at its end
}

// A goal is the end of a keeper's changes, as a hub that was behind once saw it.
type goal struct {
	since time.Duration
	end   uint64
	held  frontier.Frontier // what the hub has had when it gets there
}

type join struct {
	watcher *Watcher
	wish    *wish
}

// NewHub returns a Hub, which does nothing while it has no watchers. Together
// they may have room bytes of unread updates, and one of them half of that.
func NewHub(node Node, after func(d time.Duration, do func()), room int64) *Hub {
	return &Hub{node: node, after: after, room: room}
}

// leastRoom is what a watcher may have unread, whatever the others have.
func (h *Hub) leastRoom() int64 { return h.room / 256 }

// do runs event, and then all that is due.
func (h *Hub) do(event func(now time.Duration)) {
	h.after(0, func() {
		event(h.node.Now())
		h.step()
	})
}

func (h *Hub) read(r *cache.Read, done func(now time.Duration, a cache.Answer)) {
	r.Done = func(a cache.Answer) { h.do(func(now time.Duration) { done(now, a) }) }
	h.node.Read(r)
}

func (h *Hub) step() {
	now := h.node.Now()
	if h.poll != nil && now >= h.poll.deadline+backstop {
		h.polled(now, cache.Answer{Refusal: refusal.Of(refusal.NotKeepingUp)})
	}
	// A poll that waits for changes gives way to one for new watchers.
	ready := h.poll == nil || len(h.poll.joins) == 0 && len(h.joining) > 0
	if ready && now >= h.pollAt {
		h.startPoll(now)
		ready = false
	}
	h.stepSweeps(now)
	if due := h.doneTo + lagLimit; len(h.goals) > 0 && now >= due {
		h.tellStale("the watched keys change faster than this node can follow")
	} else if len(h.goals) > 0 {
		h.wakeBy(&h.alarms.lag, now, due)
	}
	if h.poll != nil {
		h.wakeBy(&h.alarms.backstop, now, h.poll.deadline+backstop)
	}
	if ready && now < h.pollAt {
		h.wakeBy(&h.alarms.poll, now, h.pollAt)
	}
	if len(h.due) > 0 && now < h.retryAt {
		h.wakeBy(&h.alarms.sweep, now, h.retryAt)
	}
}

// wakeBy has step run by due. An alarm that is set for sooner is left to ring.
func (h *Hub) wakeBy(alarm *time.Duration, now, due time.Duration) {
	if *alarm <= now || due < *alarm {
		*alarm = due
		h.after(due-now, h.step)
	}
}

func (h *Hub) startPoll(now time.Duration) {
	if h.changed {
		h.reindex()
	}
	if len(h.watchers) == 0 {
		h.at, h.have, h.past, h.goals, h.poll, h.joining, h.stale = store.Position{}, nil, nil, nil, nil, nil, nil
		return
	}
	p := &poll{began: now, deadline: now + pollLimit, seen: h.node.Seen()}
	// A hub that has been idle has no watcher to keep waiting.
	if staleAt := h.servedAt + lagLimit; now < staleAt && h.at != (store.Position{}) {
		p.deadline = min(p.deadline, staleAt)
	}
	for _, w := range h.joining {
		p.joins, w.joining = append(p.joins, join{w, w.wish}), false
	}
	r := &cache.Read{Deadline: p.deadline, Query: &store.Query{Listing: store.Changes, Match: h.match, Limit: math.MaxInt32, At: h.at, Since: h.have}}
	if len(p.joins) == 0 && !h.refused {
		r.Wait = heartbeat
	}
	h.poll, h.joining = p, nil
	h.read(r, func(now time.Duration, a cache.Answer) {
		if h.poll == p {
			h.polled(now, a)
		}
	})
	h.pollAt = now + 2*(h.node.Now()-now) // many watchers coming and going take at most half the time
}

func (h *Hub) reindex() {
	h.watchers = slices.DeleteFunc(h.watchers, func(w *Watcher) bool { return w.closed })
	h.index, h.changed = index{}, false
	var sets []glob.Set
	for _, w := range h.watchers {
		wanted := w.match
		if w.wish.ticket != w.granted.Load() {
			wanted = glob.Union(wanted, w.wish.match)
		}
		h.index.add(w, wanted)
		sets = append(sets, wanted)
	}
	h.match = glob.Union(sets...).Widen(pollPatternBytes, maxPatternCost)
}

func (h *Hub) polled(now time.Duration, a cache.Answer) {
	// A keeper refuses a little before the deadline. Any sooner, and waiting is no use.
	joins, held := h.poll.joins, now >= h.poll.deadline-heartbeat && now < h.servedAt+lagLimit-heartbeat
	p := h.poll
	// A node on an old disk has seen little. What was deleted before its watchers came is no loss to them.
	if !a.Refusal.Given() && a.Page.Gone && !h.have.Covers(h.past) {
		h.have, a, held = h.have.Union(h.past), cache.Answer{Refusal: refusal.Of(refusal.CatchingUp)}, false
	}
	if h.poll, h.refused = nil, a.Refusal.Given(); !h.refused {
		if h.noteServed(now, p, a.Page); a.Page.At.Log != h.at.Log && h.at != (store.Position{}) {
			h.gapAt = now
			for _, w := range h.watchers {
				w.tellOfGap()
			}
		}
		if a.Page.Gone {
			for _, w := range h.watchers {
				w.lose()
			}
			h.have = a.Page.Held // those that are left begin here
		}
		h.handOut(a.Page)
		h.advance(now, a.Page)
	} else if h.pollAt = now + retryPause; h.at == (store.Position{}) {
		h.at, h.have, h.past, h.doneTo = store.Nowhere, h.node.Seen(), a.Due, now // so that nothing from now on is missed
	} else {
		h.past = h.past.Intersect(a.Due)
	}
	// What a poll brings is from before its joins, and all later polls cover them.
	for _, j := range joins {
		j.watcher.grant(j.wish)
	}
	if h.refused && !held {
		h.tellStale(a.Refusal.String())
	} else if !h.refused && len(h.goals) == 0 && now >= h.gapAt+heartbeat { // gaps come in runs
		h.stale = slices.DeleteFunc(h.stale, (*Watcher).tellFresh)
	}
}

// noteServed starts the time for which later polls may be held. A keeper may lack what another has just saved
// for this node, and watchers have then been waiting since before this page.
func (h *Hub) noteServed(now time.Duration, p *poll, page *cache.Page) {
	if page.At.Log != h.at.Log {
		h.ahead = p.seen
	}
	if h.servedAt = h.abreastAt; page.Held.Covers(p.seen) || page.Held.Union(h.ahead).Covers(p.seen) {
		h.servedAt, h.abreastAt = now, p.began
	}
}

func (h *Hub) tellStale(reason string) {
	for _, w := range h.watchers {
		w.tellStale(reason)
	}
}

func (h *Hub) advance(now time.Duration, page *cache.Page) {
	if !page.More {
		h.at, h.have, h.doneTo, h.goals, h.pollAt = page.At, page.Held, now, nil, max(h.pollAt, now+pollPause)
		h.past = nil
		return
	}
	if !page.At.SameLog(h.at) { // the goals were places in another log
		h.goals = nil
	}
	for len(h.goals) > 0 && page.At.Rows == 0 && page.At.Next >= h.goals[0].end {
		h.have, h.doneTo, h.goals = h.goals[0].held, h.goals[0].since, h.goals[1:]
	}
	if n := len(h.goals); n == 0 || n < maxGoals && now-h.goals[n-1].since >= goalEvery {
		h.goals = append(h.goals, goal{now, page.At.Next + uint64(page.Count), page.Held})
	}
	h.at = page.At
}

// handOut gives each watcher its part of a page, or leaves it behind.
func (h *Hub) handOut(page *cache.Page) {
	var touched []*Watcher
	valued := map[string]bool{}
	for i := range page.Entries {
		e := &page.Entries[i]
		var notice, value *Update // shared by all that take them
		repeat := valued[string(e.Key)]
		for w := range h.index.lookUp(e.Key) {
			if w.closed || w.behind && !w.values || w.lastEntry == e || w.values && repeat || !w.match.Match(e.Key) || w.skips(e, nil) {
				continue
			}
			if w.lastEntry == nil {
				touched = append(touched, w)
			}
			update := &notice
			if w.lastEntry = e; w.values {
				update = &value
			}
			if *update == nil {
				*update = updateOf(e, page.Floor, w.values)
			}
			w.batch = append(w.batch, *update)
		}
		if value != nil {
			valued[string(e.Key)] = true // a page has one state of a key
		}
	}
	for _, w := range touched {
		usable := page.Held.Covers(w.need)
		if usable {
			w.batch = w.refresh(w.batch)
		}
		switch {
		case w.behind, len(w.batch) == 0:
		case usable && w.hasRoom():
			w.push(w.batch...)
		default:
			w.fallBehind(h.have)
		}
		w.batch, w.lastEntry = nil, nil
	}
}
