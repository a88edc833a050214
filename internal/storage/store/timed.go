package store

import "atoll/internal/data/record"

// GetTimed is GetMany, with each value's deadline.
func (s *Store) GetTimed(keys [][]byte, each func(value []byte, ok bool, deadline int64)) {
	s.GetStates(keys, func(_ []byte, state record.State) {
		value, ok := state.Value(nil)
		each(value, ok, state.Deadline())
	})
}

// Versions gives that of each key, and reads no history.
func (s *Store) Versions(keys [][]byte) (versions []string) {
	s.GetStates(keys, func(_ []byte, state record.State) { versions = append(versions, s.Floor().Version(state)) })
	return versions
}
