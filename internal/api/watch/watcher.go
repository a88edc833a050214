package watch

import (
	"bytes"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/glob"
	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

// updateOverhead is about what an update takes beside its text.
const updateOverhead = 120

// A Kind says what an Update tells.
type Kind uint8

// The kinds.
const (
	Changed Kind = iota
	Synced       // every current value has been given
	Stale        // the node cannot tell of every change, for Reason
	Fresh        // it can again, and has told of every key that changed meanwhile
	Ended        // it has missed a delete that can no longer be told, and gets no more
)

// An Update is one thing that a watcher is told. Watchers share it, so it never changes.
type Update struct {
	Key     []byte
	Value   []byte // with Version, only for a watcher of values
	Version string
	Reason  string
	Kind    Kind
	Event   record.Event
	Type    record.Type // like Value. A collection has none of that
}

func updateOf(e *store.Entry, under *record.Floor, withValue bool) *Update {
	u := &Update{Key: bytes.Clone(e.Key), Event: e.Event}
	if withValue {
		value, _ := e.State.Value(nil)
		u.Value, u.Version, u.Event = bytes.Clone(value), under.Version(e.State), e.State.Event()
		if u.Type = e.State.Type(); u.Type != record.TypeString {
			u.Value = nil
		}
	}
	return u
}

func (u *Update) size() int64 {
	return int64(len(u.Key) + len(u.Value) + len(u.Version) + updateOverhead)
}

// A Watcher is one client's interest in keys, and the updates that wait for it.
type Watcher struct {
	hub    *Hub
	values bool
	need   frontier.Frontier
	wake   func()

	asked   uint64 // the last ticket; its owner's
	granted atomic.Uint64

	mu     sync.Mutex // guards the next four
	queue  []*Update
	places places
	unread int64
	full   bool // the hub waits to hear of room

	// The rest is the hub's.
	match                  glob.Set        // in force
	wide                   func() glob.Set // covers match, and fits in a query
	wish                   *wish           // the latest
	joining, stale, closed bool
	behind                 bool // it gets no changes, and is owed a sweep for all that is not within have
	have                   frontier.Frontier
	began                  frontier.Frontier // what the hub had handed out before w
	sweep                  *sweep
	synced, given          bool
	batch                  []*Update
	lastEntry              *store.Entry
}

// A wish is the keys that a watcher has asked for.
type wish struct {
	match  glob.Set
	ticket uint64
}

// Notices returns a watcher that is told of each change to the keys that it wants,
// and perhaps to others. wake is called when it may have something new, and must not block.
func (h *Hub) Notices(wake func()) *Watcher { return &Watcher{hub: h, wake: wake, synced: true} }

// Values returns a watcher of the keys with a prefix: their values, Synced, and
// their new values, until Stale. All that it is given is at least as new as need.
func (h *Hub) Values(prefix string, need frontier.Frontier, wake func()) *Watcher {
	w := &Watcher{hub: h, wake: wake, values: true, need: need}
	w.Want(glob.NewSet(glob.Quote(prefix) + "*"))
	return w
}

// Want replaces the keys that w watches. Calls must not overlap.
func (w *Watcher) Want(match glob.Set) {
	w.asked++
	h, latest := w.hub, &wish{match.Widen(math.MaxInt32, maxPatternCost), w.asked}
	h.do(func(time.Duration) {
		if w.wish == nil {
			h.watchers = append(h.watchers, w)
		}
		if w.wish, h.changed = latest, true; !w.joining {
			w.joining, h.joining = true, append(h.joining, w)
		}
	})
}

// InForce reports that no later change to the keys of the last Want will be missed.
// That takes a read or two, whether they are served or refused.
func (w *Watcher) InForce() bool { return w.granted.Load() == w.asked }

func (w *Watcher) grant(granted *wish) {
	if w.closed {
		return
	}
	if first := w.granted.Swap(granted.ticket) == 0; !first {
		w.hub.changed = true // it may want less now
	} else if w.values {
		w.began = w.hub.have
		w.fallBehind(nil)
	}
	w.match = granted.match
	w.wide = sync.OnceValue(func() glob.Set { return granted.match.Widen(pollPatternBytes, maxPatternCost) })
	w.wake()
}

// Close ends the watch.
func (w *Watcher) Close() { w.hub.do(func(time.Duration) { w.end() }) }

// end also drops what is unread.
func (w *Watcher) end() {
	w.closed, w.behind, w.hub.changed = true, true, true
	w.mu.Lock()
	defer w.mu.Unlock()
	w.hub.unread.Add(-w.unread)
	w.queue, w.places, w.unread, w.full = nil, places{}, 0, false
}

// Next takes the oldest update, or returns nil.
func (w *Watcher) Next() *Update {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.queue) == 0 {
		w.queue, w.places = nil, places{}
		return nil
	}
	u := w.queue[0]
	w.queue[0], w.queue = nil, w.queue[1:]
	w.places.take(u)
	w.unread -= u.size()
	w.hub.unread.Add(-u.size())
	if w.full && w.unread <= w.hub.leastRoom() {
		w.full = false
		w.hub.do(func(time.Duration) { w.hub.sweeper.enlist(w) })
	}
	return u
}

// HasUnread reports whether Next has an update to give.
func (w *Watcher) HasUnread() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.queue) > 0
}

// UnreadBytes is about what the updates that Next has to give will take in an app's socket.
func (w *Watcher) UnreadBytes() int64 {
	const framing = 32
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.unread + int64(len(w.queue))*(framing-updateOverhead)
}

// skips reports whether e is a delete that has nothing to take back from a watcher that awaits Synced:
// it has been given nothing, or the delete is within old, and so from before all that it was given.
// The state decides, since it is what would be sent, and may be later than e's event.
func (w *Watcher) skips(e *store.Entry, old frontier.Frontier) bool {
	return !w.synced && e.State.Event().Removes() && (!w.given || e.State.Within(old))
}

func (w *Watcher) push(updates ...*Update) {
	w.given = true
	var size int64
	for _, u := range updates {
		size += u.size()
	}
	w.mu.Lock()
	w.queue, w.unread = append(w.queue, updates...), w.unread+size
	w.mu.Unlock()
	w.hub.unread.Add(size)
	w.wake()
}

// hasRoom reports whether w may be given more changes.
func (w *Watcher) hasRoom() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.unread <= w.hub.leastRoom() || w.unread <= w.hub.room/2 && w.hub.unread.Load() <= w.hub.room
}

// drained reports whether w has read nearly all. If not, it is enlisted once it has.
func (w *Watcher) drained() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.full = w.unread > w.hub.leastRoom()
	return !w.full
}

func (w *Watcher) tellStale(reason string) {
	if !w.stale && !w.closed && w.granted.Load() > 0 {
		w.stale, w.hub.stale = true, append(w.hub.stale, w)
		if w.values { // nothing would keep its unread values up to date
			w.end()
		}
		w.push(&Update{Kind: Stale, Reason: reason})
	}
}

// lose ends a watcher that is too far behind to be told of every deleted key.
func (w *Watcher) lose() {
	if !w.closed && w.granted.Load() > 0 {
		w.end()
		w.push(&Update{Kind: Ended, Reason: "it fell behind, and keys that were deleted meanwhile have been freed"})
	}
}

// tellOfGap says that several writes may come as one. That is nothing to a watcher of values.
func (w *Watcher) tellOfGap() {
	if !w.values {
		w.tellStale("some writes have no notice of their own")
	}
}

// tellFresh reports whether w is done with being stale.
func (w *Watcher) tellFresh() bool {
	if !w.behind && w.sweep == nil {
		w.stale = false
		w.push(&Update{Kind: Fresh})
	}
	return !w.stale || w.closed
}
