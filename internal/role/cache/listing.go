package cache

import (
	"bytes"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/storage/store"
)

const (
	// sortPause lets the loop's other work in between turns of sorting.
	sortPause = 50 * time.Microsecond
	// listenEvery spaces the looks for changes on a busy node.
	listenEvery = time.Millisecond
)

// A Page is a page of a listing, from a copy that held at least Held.
type Page struct {
	store.Page
	Held frontier.Frontier
}

// listing is a Front's part in queries.
type listing struct {
	sorting bool // the copy has had its turn of sorting in this Step, and needs more

	listening   []*job // queries for changes that found none
	listenUntil time.Duration
	listenAt    time.Duration // not again before
	changeCount uint64        // the store's, before the first of them looked

	// ahead lists the keys that this node has shown in states that its
	// source may lack. Only a change of source and OnSaved add to them.
	ahead      []string
	aheadKnown bool
}

// listLocally answers a query from this node's copy, or reports that it must wait.
func (f *Front) listLocally(now time.Duration, j *job, held frontier.Frontier) bool {
	own := f.Replica.Store()
	if j.query.Listing.Sorted() && (f.sorting || !own.Sort()) {
		if f.sorting = true; now < j.deadline-replyMargin {
			return false
		}
		f.end(now, j, refusedAs(refusal.StillSorting))
		return true
	}
	q, changeCount := *j.query, own.ChangeCount()
	q.Bare = false // a cache needs the states, to remember what it has shown
	search := own.BeginSearch(q)
	page := search.Page
	f.budget.charge(j, page.Work)
	until := min(j.arrived+j.wait, j.deadline-replyMargin)
	overdue := page.Overdue(q.Listing, f.dueBy(now, j))
	switch quiet := len(page.Entries) == 0 && !page.More && page.At.Log == q.At.Log && q.At.Rows == 0; {
	case len(overdue) > 0:
		return f.endFirst(now, j, overdue)
	case !search.Done():
		f.searchOffLoop(j, search, held)
	case quiet && now < until:
		if len(f.listening) == 0 {
			f.listenUntil, f.changeCount = until, changeCount
		}
		q.At = page.At
		j.query, f.listening, f.listenUntil = &q, append(f.listening, j), min(f.listenUntil, until)
	default:
		f.finish(now, j, result{page: &Page{page, held}}, f.Replica.Seen(), false)
	}
	return true
}

func (f *Front) stepListing(now time.Duration) {
	if f.sorting = false; len(f.listening) > 0 && (now >= f.listingDue(now) || f.hopeless) {
		f.listenAt = now + max(listenEvery, scanPause(len(f.listening)))
		f.waiting, f.listening = append(f.waiting, f.listening...), nil
	}
}

func (f *Front) listingDue(now time.Duration) time.Duration {
	switch {
	case f.sorting:
		return now + sortPause
	case len(f.listening) == 0:
		return now + time.Hour
	case f.Replica.Store().ChangeCount() != f.changeCount:
		return min(f.listenUntil, f.listenAt)
	}
	return f.listenUntil
}

// joinPage keeps a page from going back on what this node has shown, and remembers
// it. A count and a list of conflicts cannot be mended here: it then reports false,
// and j waits for a source that has it all.
func (f *Front) joinPage(now time.Duration, j *job, page *Page) bool {
	switch q, ahead := j.query, f.aheadOf(page.Held); {
	case len(ahead) == 0, q.Listing == store.Conflicted && page.Held.Covers(j.shown):
	case q.Listing == store.Keys, q.Listing == store.Written:
		f.addAhead(page, q, ahead, q.From, page.Next)
	case q.Listing == store.Changes && page.At.Log != q.At.Log && q.At != store.Position{}:
		f.addAhead(page, q, ahead, nil, nil)
	case q.Listing != store.Changes:
		f.awaitShown(now, j, false)
		return false
	}
	for i := range page.Entries {
		e := &page.Entries[i]
		given := e.State
		if e.State, _ = f.served.join(f.freshAt(j), e.Key, given); !e.State.SameVersion(given) {
			e.Event = e.State.Event()
		}
		e.Type = e.State.Type()
	}
	return true
}

// addAhead adds the keys that the source may have left out, from one key up to
// but not including another. An empty end is no end.
func (f *Front) addAhead(page *Page, q *store.Query, ahead []string, from, end []byte) {
	listed := make(map[string]bool, len(page.Entries))
	for _, e := range page.Entries {
		listed[string(e.Key)] = true
	}
	for _, text := range ahead {
		key := []byte(text)
		if text < string(from) || len(end) > 0 && text >= string(end) || !q.Match.Match(key) {
			continue
		}
		if state, _, _ := f.served.get(key); !listed[text] && !state.Within(q.Since) {
			page.Entries = append(page.Entries, store.Entry{Key: key, Event: state.Event(), State: state})
		}
	}
	if q.Listing.Sorted() {
		slices.SortFunc(page.Entries, func(a, b store.Entry) int { return bytes.Compare(a.Key, b.Key) })
	}
}

// aheadOf lists the keys that were shown in states beyond held, which is the source's.
func (f *Front) aheadOf(held frontier.Frontier) []string {
	if held.Covers(*f.seen.Load()) {
		f.ahead, f.aheadKnown = nil, true
	}
	if !f.aheadKnown {
		f.ahead, f.aheadKnown = f.served.perhapsBeyond(held), true
	}
	f.ahead = slices.DeleteFunc(f.ahead, func(key string) bool {
		reading, _ := f.served.find([]byte(key))
		return reading == nil || f.served.within(reading, held) || record.IsRow([]byte(key))
	})
	slices.Sort(f.ahead)
	f.ahead = slices.Compact(f.ahead)
	return f.ahead
}
