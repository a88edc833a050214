package store

import (
	"atoll/internal/data/frontier"
	"atoll/internal/data/glob"
	"atoll/internal/data/record"
)

// These keep a page's turn with the lock, and on a node's loop, near a millisecond.
const (
	pageWork      = 2048     // keys looked at
	pageSize      = 64 << 10 // bytes of keys and values, and entryOverhead for each
	entryOverhead = 8
	stepsPerWork  = 256 // of matching a pattern
	inspectWork   = 32  // to leave room for reading a key's history
)

// A Listing is what a Query lists.
type Listing uint8

// The listings.
const (
	Count      Listing = iota // nothing: only Page.Count is set
	Keys                      // keys in order
	Conflicted                // those of them that have conflicts
	Changes                   // keys in the order of their changes
	Written                   // as Keys, for a backup, which need not wait for overdue ones to end
	Sample                    // any one key that has a value
	listings
)

// Valid reports whether l is one of the listings.
func (l Listing) Valid() bool { return l < listings }

// Sorted reports whether l lists keys in order, and so needs Sort first.
func (l Listing) Sorted() bool { return l == Keys || l == Conflicted || l == Written }

// A Query asks for one page of a listing.
type Query struct {
	Listing Listing
	Match   glob.Set
	Limit   int               // the most entries
	From    []byte            // for a sorted listing, the least key
	At      Position          // for Changes and Sample
	Since   frontier.Frontier // the asker knows every state within this
	Bare    bool              // give no states, and in Keys perhaps no deleted keys
}

// A Page may have fewer entries than there are, or none: each takes a bounded time.
type Page struct {
	Entries []Entry // deleted keys too
	More    bool
	Next    []byte   // the next page's From
	At      Position // the next page's At; in a sorted listing, only the Log
	Count   int      // of all keys that have a value; in Changes, of those past At
	Timed   int      // for Count, how many of those have a deadline
	// Gone says that a key which was deleted after the query's Since may have been freed, and so left out.
	Gone  bool
	Floor *record.Floor // for the entries' versions. It does not travel
	Work  int           // what it took to read, in keys looked at
}

// An Entry shares no memory with the store.
type Entry struct {
	Key   []byte
	Event record.Event // in Changes, State may already be that of a later one
	State record.State
	Type  record.Type // of the state
	// Due is that of the state, even if the query is Bare. These do not cross a link.
	Due       int64
	misstated bool
}

// page lists, for Conflicted, the keys that may have conflicts.
func (s *Store) page(q Query) Page {
	p := pager{Query: q, store: s, states: &s.states}
	switch q.Listing {
	case Count:
		stats := s.Stats()
		p.page.Count, p.page.Timed = stats.Keys, stats.Timed
	case Sample:
		s.sample(&p)
	case Changes:
		s.listChanges(&p)
	default:
		s.listSorted(&p)
	}
	p.page.Work = p.work + p.size*pageWork/pageSize
	return p.page
}

func (s *Store) listSorted(p *pager) {
	s.sorted.mu.Lock()
	defer s.sorted.mu.Unlock()
	defer s.mu.read().RUnlock()
	t := &s.states
	p.page.At.Log, p.unseen = t.log.id, s.marks.firstUnseen(p.Since)
	p.noteGone()
	if p.Listing == Conflicted && len(t.suspects) == 0 {
		return
	}
	for row := range t.inOrder(t.between(s.sorted.runs, p.From, []byte(p.Match.Prefix())), p.passesOver) {
		if p.full() {
			p.page.More, p.page.Next = true, t.keyAt([]byte{}, uint32(row))
			return
		}
		if p.offer(row) != nil && p.Listing == Conflicted {
			p.work += inspectWork
		}
	}
}

// A pager fills a Page, under the store's lock.
type pager struct {
	Query
	store      *Store
	states     *states
	unseen     generation // rows of earlier ones are within Since
	page       Page
	work, size int
	coder      record.Coder
	room       []byte // for a key
}

func (p *pager) noteGone() { p.page.Gone = len(p.Since) > 0 && !p.Since.Covers(p.states.reaper.lost) }

func (p *pager) full() bool {
	return p.work >= pageWork || p.size >= pageSize || len(p.page.Entries) >= max(p.Limit, 1)
}

// passesOver goes by a row's number alone. A collection with no value stays in, since a host may have to correct its head.
func (p *pager) passesOver(row int) bool {
	if p.Listing == Conflicted {
		return !p.states.suspects.has(row)
	}
	return p.Listing == Keys && p.Bare && p.states.markers.has(row) && !p.store.collections.owners.has(row)
}

func (p *pager) mayBeNews(row int) bool {
	return !p.states.unused.has(row) && !p.states.members.has(row) && p.states.rows.at(row).changed >= p.unseen
}

// offer adds a row to the page and returns its entry, if the query wants it.
func (p *pager) offer(number int) *Entry {
	if p.work++; !p.mayBeNews(number) {
		return nil
	}
	split, rest := p.states.key(p.states.cell(p.states.rows.at(number).at))
	key := split.append(p.room[:0])
	p.room = key
	if p.work += len(key) * p.Match.Cost() / stepsPerWork; !p.Match.Match(key) {
		return nil
	}
	state, _ := p.states.decode(&p.coder, rest)
	if state.Within(p.Since) && (!state.HasHead() || p.Since.Covers(state.Live())) { // its rows may be from earlier records
		return nil
	}
	e := Entry{Key: split.append(make([]byte, 0, len(key))), Event: state.Event(), Type: state.Type(), Due: state.Due(), misstated: p.store.isMisstated(key)}
	if p.Listing == Written && p.Bare && state.MayHideHolds() { // a flush must not pass over it
		e.Event = record.WasSet
	}
	if p.size += len(key) + entryOverhead; !p.Bare {
		e.State, p.size = state.Clone(), p.size+len(rest)
	}
	p.page.Entries = append(p.page.Entries, e)
	return &p.page.Entries[len(p.page.Entries)-1]
}
