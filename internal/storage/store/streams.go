package store

import (
	"sync/atomic"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
)

// A stream is loose from a change that may have forked it, until a Tidier finds that it needs no tending.

func (c *collections) setLoose(m *members, loose bool) {
	if m.loose == loose {
		return
	} else if m.loose = loose; loose {
		c.loose.Insert(m.key)
	} else {
		c.loose.Delete(m.key)
	}
	c.anyLoose.Store(c.loose.Len() > 0)
}

// awaiting counts the rows of streams that a Tidier can remove only under a higher floor.
type awaiting struct {
	byKey map[string]int
	rows  int
	under atomic.Pointer[record.Floor] // nil if there are none
}

func (a *awaiting) forget(key string) {
	a.rows -= a.byKey[key]
	delete(a.byKey, key)
}

// noteAwaited lets such rows start a round, as markers do.
func (s *Store) noteAwaited(key string, rows int) {
	a := &s.collections.awaiting
	s.states.markersMade += uint64(max(rows-a.byKey[key], 0))
	if a.forget(key); rows == 0 {
		return
	} else if a.byKey == nil {
		a.byKey = map[string]int{}
	}
	a.byKey[key], a.rows = rows, a.rows+rows
	a.under.CompareAndSwap(nil, s.Floor())
}

func (s *Store) awaitedFloorHasRisen() bool {
	under := s.collections.awaiting.under.Load()
	return under != nil && under != s.Floor()
}

func (s *Store) loosenAwaiting() {
	c := &s.collections
	c.awaiting.under.Store(nil)
	for key := range c.awaiting.byKey {
		c.setLoose(c.byKey[key], true)
	}
}

// IsLoose is false only for a stream whose runs are all joined.
func (s *Store) IsLoose(key []byte) bool {
	defer s.mu.read().RUnlock()
	m := s.collections.byKey[string(key)]
	return m != nil && m.loose
}

// HasLooseStreams reports whether Tidier.NextStreams may have work. It takes no lock.
func (s *Store) HasLooseStreams() bool {
	return s.collections.anyLoose.Load() || s.awaitedFloorHasRisen()
}

// A Tending is what one call of NextStreams has found.
type Tending struct {
	Ops   []record.Op // for a host
	Joins bool        // some of them would let readers go on
	AtEnd bool        // it has been round all the streams
}

// NextStreams is Next for the streams that a host should tend. Other keepers call it too, to learn which are no longer loose.
// lacks gives the Parted and Coming of a read.
func (w *Tidier) NextStreams(s *Store, most int, lacks collection.Budget) (found Tending) {
	s.mu.lock()
	defer s.mu.unlock()
	if s.awaitedFloorHasRisen() {
		s.loosenAwaiting()
	}
	c, turn := &s.collections, tidyTurn{store: s, left: most}
	var firm []*members
	from := w.stream
	w.stream, found.AtEnd = "", true
	c.loose.Ascend(from, func(key string) bool {
		if found.AtEnd = turn.left > 0; !found.AtEnd {
			w.stream = key
			return false
		}
		m := c.byKey[key]
		switch trial := turn.tryTending(m, lacks); {
		case trial.writes:
			turn.add(record.Op{Kind: record.Tidy, Key: []byte(key)})
			found.Joins = found.Joins || trial.joins
		case trial.whole: // and else its records may come with no change of a row
			firm = append(firm, m)
		}
		return true
	})
	for _, m := range firm {
		c.setLoose(m, false)
	}
	found.Ops = turn.ops
	return found
}

// A trial is what tending a stream would do, and whether the copy has all of it.
type trial struct{ writes, joins, whole bool }

// tryTending drops the writes.
func (t *tidyTurn) tryTending(m *members, budget collection.Budget) (found trial) {
	if t.left--; !m.head.Exists || m.head.Type != record.TypeStream {
		t.store.noteAwaited(m.key, 0)
		return trial{whole: true}
	}
	budget.Work = collection.MaxWork
	sel := selection{store: t.store, query: &collection.Query{Type: record.TypeStream, By: collection.Name}, budget: &budget, snapshot: -1}
	v := sel.open([]byte(m.key))
	rows := v.Stream(sel.key, sel.budget, 0)
	rows.Put = func(string, []byte, record.Merging) { found.writes, t.left = true, t.left-1 }
	rows.Behind = rows.Merges
	outcome, tip := v.Tend(rows, t.store.Floor())
	if m.tip = tip; !found.writes {
		t.store.noteAwaited(m.key, outcome.Awaited)
	}
	t.left -= (collection.MaxWork - rows.Work) / 8
	found.joins, found.whole = outcome.Joined, rows.Holds == nil
	return found
}
