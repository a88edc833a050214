package store

import (
	"maps"
	"slices"

	"atoll/internal/data/record"
)

// A parcel brings a row and its head apart, in either order. The first can leave a lasting loser as a winner for a moment, or
// with no rival that its head knows. The second then drops what looks like no loser. So the store watches each one that the first has spared.

// watch takes a loser that a join has left in its key.
func (t *orphans) watch(key []byte, loser record.Sibling) {
	if t.list(loser.Dot); !record.IsRow(key) || hasDot(t.watched[string(key)], &loser) {
		return
	}
	if t.watched == nil {
		t.watched = map[string][]record.Sibling{}
	}
	t.watched[string(key)] = append(t.watched[string(key)], loser.Clone())
}

// catchWatched follows a parcel's change of a row, or of its head.
func (s *Store) catchWatched(e *record.Entry, head *record.Head) {
	h := &s.history
	watched := h.orphans.watched[string(e.Key)]
	if len(watched) == 0 || !s.states.log.importing {
		return
	}
	t, _, _ := record.SplitRowKey(e.Key)
	row := s.states.state(e.Key)
	shown, kept := head.Shown(t, row), slices.Concat(e.Hidden, h.inMemory(e.Key), head.Lost(t, row))
	for _, loser := range watched {
		if !shown.HasSibling(loser.Dot) && !hasDot(kept, &loser) {
			h.orphans.catch(e.Key, loser)
		}
	}
}

// endWatches keeps those that are still listed.
func (t *orphans) endWatches() {
	maps.DeleteFunc(t.watched, func(_ string, losers []record.Sibling) bool {
		return !slices.ContainsFunc(losers, func(a record.Sibling) bool { return t.listed[a.Dot] != 0 })
	})
}

// watchedMidway lists those whose row or head has come with a parcel that is not yet joined in full. A start from a checkpoint could not tell them.
func (s *Store) watchedMidway() (some []orphan) {
	held, watched := s.collections.held.Load(), s.history.orphans.watched
	for _, key := range slices.Sorted(maps.Keys(watched)) {
		if row := []byte(key); held != nil && !(s.states.state(row).Within(*held) && s.states.state(record.Owner(row)).Within(*held)) {
			for _, loser := range watched[key] {
				some = append(some, orphan{key, loser})
			}
		}
	}
	return some
}
