package store

import (
	"errors"
	"math"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// A Touch is one thing that some records may have done to a key.
type Touch uint8

// The touches.
const (
	Changed Touch = iota // its state, history or notes
	Carried              // given it a state from a record that is not here, as a failed condition does in a merge
)

var errFreed = errors.New("keys that those records deleted may have been freed")

// Touched calls each for all that the given records may have done. seen covers the store whenever it is called.
// The store must have all of held, and those records with it. A key may come twice, and is valid only during the call.
// Neither seen nor each may use the store.
func (s *Store) Touched(held, records frontier.Frontier, seen func() frontier.Frontier, each func(key []byte, t Touch)) error {
	stripe := s.mu.read()
	lost := s.states.reaper.lost
	// A row's age goes by what its state had seen, and not by the records that brought it. A later write of another log may
	// have come first, with the key's whole state, so that the records changed nothing here. The node that asks may lack that write too.
	since := s.marks.firstAfter(func(k mark) bool { return len(k.past.Intersect(records)) == 0 && seen().Covers(k.past) })
	if stripe.RUnlock(); len(lost.Intersect(records)) > 0 {
		return errFreed
	}
	for _, r := range records { // a later write of the same log hides that an earlier one was there
		held = held.Minus(frontier.Of(frontier.Range{Origin: r.Origin, First: r.First, Last: math.MaxInt64}))
	}
	touch := func(state record.State) (Touch, bool) {
		if state.Touches(records) || len(state.Past().Intersect(records)) > 0 { // the first is only quicker
			return Changed, true
		}
		return Carried, !state.Within(seen())
	}
	sift := func(chunk []byte) error {
		return readChunk(chunk, func(entries []record.Entry) {
			for i := range entries {
				if e := &entries[i]; len(e.Hidden) > 0 && records.Has(e.Dot) {
					each(e.Key, Changed)
				} else if t, ok := touch(e.State); ok {
					each(e.Key, t)
				}
			}
		})
	}
	judge := func(x *export, row int) {
		key, rest := s.states.key(s.states.cell(s.states.rows.at(row).at))
		if state, _ := s.states.decode(&x.cells, rest); !state.Within(held) {
			if t, ok := touch(state); ok {
				x.key = key.append(x.key[:0])
				each(x.key, t)
			}
		}
	}
	return errors.Join(s.ExportNotes(held, sift), s.export(held, since, true, judge, sift))
}

// GetStates is GetMany for whole states. Each is valid only during its call.
func (s *Store) GetStates(keys [][]byte, each func(key []byte, state record.State)) {
	var loan Loan
	defer s.mu.read().RUnlock()
	for _, key := range keys {
		each(key, s.states.lend(&loan, key))
	}
}
