package store

import (
	"errors"
	"math"

	"atoll/internal/frontier"
	"atoll/internal/record"
)

// Touched calls each with every key whose state, history or notes the given records may have changed, and with its state's Recounted.
// The store must have all of held, and those records with it. A key may come twice, and is valid only during the call.
func (s *Store) Touched(held, records frontier.Frontier, each func(key []byte, recounted bool)) error {
	for _, r := range records { // a later write of the same log hides that an earlier one was there
		held = held.Minus(frontier.Of(frontier.Range{Origin: r.Origin, First: r.First, Last: math.MaxInt64}))
	}
	sift := func(chunk []byte) error {
		return readChunk(chunk, func(entries []record.Entry) {
			for i := range entries {
				if e := &entries[i]; len(e.Hidden) > 0 && records.Has(e.Dot) || len(e.State.Past().Intersect(records)) > 0 {
					each(e.Key, e.State.Recounted(records))
				}
			}
		})
	}
	return errors.Join(s.ExportNotes(held, sift), s.Export(held, sift))
}

// GetStates is GetMany for whole states. Each is valid only during its call.
func (s *Store) GetStates(keys [][]byte, each func(key []byte, state record.State)) {
	var loan Loan
	defer s.mu.read().RUnlock()
	for _, key := range keys {
		each(key, s.states.lend(&loan, key))
	}
}
