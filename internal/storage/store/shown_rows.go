package store

import (
	"slices"
	"sync"
	"sync/atomic"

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
	if earlier, ok := r.owed.Load(string(key)); ok {
		records = records.Union(earlier.(frontier.Frontier))
	}
	r.owed.Store(string(key), records)
	r.any.Store(true)
}

// Bars reports whether a read of members of some keys could go back.
func (r *ShownRows) Bars(keys [][]byte) bool {
	return r.any.Load() && slices.ContainsFunc(keys, func(key []byte) bool {
		_, owed := r.owed.Load(string(key))
		return owed
	})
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
