package store

import (
	"slices"
	"sync"
	"sync/atomic"

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
)

// ShownRows has the collections of which a host has told this node's apps more than the store has.
// Their members may not be read until it has the same records. Only one goroutine may change it.
type ShownRows struct {
	owed sync.Map // frontier.Frontier by key
	any  atomic.Bool
}

// Shown returns those of a store.
func (s *Store) Shown() *ShownRows { return &s.shownRows }

// Add notes that an answer may have shown what some records did to a key.
func (r *ShownRows) Add(key []byte, records frontier.Frontier) {
	r.owed.Store(string(key), records.Union(r.Of(key)))
	r.any.Store(true)
}

// Any reports whether there may be such a collection.
func (r *ShownRows) Any() bool { return r.any.Load() }

// Of gives the records that were added for a key.
func (r *ShownRows) Of(key []byte) frontier.Frontier {
	owed, _ := r.owed.Load(string(key))
	records, _ := owed.(frontier.Frontier)
	return records
}

// All lists them, or gives nil.
func (r *ShownRows) All() (all RowsAhead) {
	if r.Any() {
		all = RowsAhead{}
		r.owed.Range(func(key, records any) bool {
			all[key.(string)] = records.(frontier.Frontier)
			return true
		})
	}
	return all
}

// Bars reports whether a read of members of some keys could go back. A stream's follower goes on: it misses no entry, however late that comes.
func (r *ShownRows) Bars(keys [][]byte, queries []*collection.Query) bool {
	return r.Any() && slices.ContainsFunc(keys, func(key []byte) bool { return len(r.Of(key)) > 0 }) &&
		slices.ContainsFunc(queries, func(q *collection.Query) bool { return q != nil && !q.Follows() })
}

// Keep drops the keys that lack nothing more.
func (r *ShownRows) Keep(lacks func(key []byte, records frontier.Frontier) bool) {
	left := false
	r.owed.Range(func(key, records any) bool {
		if lacks([]byte(key.(string)), records.(frontier.Frontier)) {
			left = true
		} else {
			r.owed.Delete(key)
		}
		return true
	})
	r.any.Store(left)
}
