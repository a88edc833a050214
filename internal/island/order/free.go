package order

import "atoll/internal/data/record"

// free replaces a marker with a state that has no sibling. The key may have been written since the op was made.
func (s *sequencer) free(st *step) record.Result {
	key, state := st.op.Key, s.state(st)
	frees := s.store.Floor().Frees(state.Without(s.store.Horizon())) || state.Unmissed(s.Gone)
	if !frees || len(s.drafts.byKey[string(key)]) > 0 || s.store.Pinned(key) {
		s.add(key, record.State{}, nil)
		return record.Result{Status: record.Skipped}
	}
	s.add(key, state.Freed(s.builder.Next()), nil)
	return record.Result{}
}

// addValue is add for a write that may have given a marker a value.
func (s *sequencer) addValue(key []byte, next record.State, hidden []record.Sibling) {
	s.add(key, next, hidden)
	if kept, ok := s.turns.under.KeepHead(next, s.builder.Next()); ok {
		s.add(key, kept, nil)
	}
}

func (s *sequencer) raiseFloor(st *step) record.Result {
	if record.TopicOf(st.op.Key) != record.OfAbsences {
		return s.logNote(record.OfFloor, st)
	}
	noting := *st
	noting.op.Value = s.store.Absences().Note(&st.op, s.builder.Next())
	return s.logNote(record.OfAbsences, &noting)
}

// freedSince is for a key with no sibling. The store still has its marker if the batch that frees it is unsaved.
func (s *sequencer) freedSince(key, version []byte) bool {
	gone, _ := s.store.State(key).GoneSince()
	return s.store.Floor().FreedSince(version, max(gone, s.store.FreedAt(key)))
}

// rescue archives an orphan.
func (s *sequencer) rescue(st *step, orphan []record.Sibling) {
	var next record.State
	if s.store.Floor() != record.NoFloor {
		next, orphan = s.state(st).Rescue(orphan[0], s.builder.Next())
	}
	s.add(st.op.Key, next, orphan)
}

// floorFor is the floor that an op's blank base comes from.
func (s *sequencer) floorFor(op *record.Op, state record.State) *record.Floor {
	if op.Kind != record.Incr || state.Written() || s.turns.under == record.NoFloor {
		return s.turns.under
	}
	return s.turns.under.Since(s.store.FreedAt(op.Key))
}
