package watch

import (
	"math"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/role/cache"
	"atoll/internal/storage/store"
)

const (
	// maxPages is how many pages a node's sweeps have in flight, which bounds their load on a keeper.
	maxPages = 4
	// pageLimit leaves a keeper time to sort its keys.
	pageLimit = 2400 * time.Millisecond
)

// A sweep goes through a watcher's keys in order, at the pace of its client.
// Changes flow beside it, until the watcher falls behind again.
type sweep struct {
	since frontier.Frontier // it skips the states within this
	from  []byte
	held  frontier.Frontier // what every page's copy held
	pages int
}

// A sweeper gives the watchers their pages in turn.
type sweeper struct {
	due      []*Watcher
	inFlight int
	retryAt  time.Duration
}

func (s *sweeper) enlist(w *Watcher) { s.due = append(s.due, w) }

// fallBehind stops w's changes. It has had every state within have, unless a sweep is under way.
func (w *Watcher) fallBehind(have frontier.Frontier) {
	if !w.behind && w.sweep == nil {
		w.have = have
		w.hub.enlist(w)
	}
	w.behind = true
	w.tellOfGap()
}

func (h *Hub) stepSweeps(now time.Duration) {
	for len(h.due) > 0 && h.inFlight < maxPages && now >= h.retryAt {
		w := h.due[0]
		if h.due[0], h.due = nil, h.due[1:]; w.closed || !w.drained() {
			continue
		}
		if w.sweep == nil {
			w.sweep, w.behind = &sweep{since: w.have}, false
		}
		h.inFlight++
		q := &store.Query{Listing: store.Keys, Match: w.wide(), Limit: math.MaxInt32, From: w.sweep.from, Since: w.sweep.since}
		h.read(&cache.Read{Query: q, Need: w.need, Deadline: now + pageLimit}, func(now time.Duration, a cache.Answer) {
			switch h.inFlight--; {
			case w.closed:
			case a.Refusal.Given():
				w.tellStale(a.Refusal.String())
				h.enlist(w)
				h.retryAt = now + retryPause
			case a.Page.Gone:
				w.lose()
			default:
				w.swept(now, a.Page)
			}
		})
	}
}

func (w *Watcher) swept(now time.Duration, page *cache.Page) {
	h, s := w.hub, w.sweep
	var updates []*Update
	for i := range page.Entries {
		if e := &page.Entries[i]; w.match.Match(e.Key) && !w.skips(e, w.began) {
			updates = append(updates, updateOf(e, page.Floor, w.values))
		}
	}
	updates = w.refresh(updates)
	if s.pages++; s.pages == 1 {
		s.held = page.Held
	}
	s.held, s.from = s.held.Intersect(page.Held), page.Next
	// The hub will go on from what its last keeper held, which this page's may have lacked.
	if !page.At.SameLog(h.at) {
		w.behind, h.retryAt = true, now+retryPause
	}
	if !page.More {
		if !w.synced {
			updates = append(updates, &Update{Kind: Synced})
		}
		w.sweep, w.have, w.synced = nil, s.held, true
	}
	if len(updates) > 0 {
		w.push(updates...)
	}
	if page.More || w.behind {
		h.enlist(w)
	}
}
