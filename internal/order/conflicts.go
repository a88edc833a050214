package order

import "atoll/internal/record"

// resolve dismisses a conflict, and for Restore also writes its value.
func (s *sequencer) resolve(st *step) record.Result {
	key, state, w := st.op.Key, s.state(st).Clone(), s.write(st.writer)
	archived, err := s.store.Losers(key)
	if err != nil {
		s.add(key, state, nil)
		return record.Result{Status: record.Unreadable}
	}
	loser, dismissal, found := state.Dismiss(append(archived, s.drafts.byKey[string(key)]...), string(st.op.Match), w)
	if !found {
		s.add(key, state, nil)
		return record.Result{Status: record.Skipped}
	}
	var hidden []record.Sibling
	if st.op.Kind == record.Restore {
		op := record.Op{Kind: record.Set, Key: key, Value: loser.Value}
		if loser.Deleted {
			op.Kind = record.Del
		}
		state, hidden, _ = state.Apply(op, w)
	}
	s.add(key, state, append(hidden, dismissal))
	return record.Result{}
}

// raiseHorizon writes a note whose stamp is the horizon.
func (s *sequencer) raiseHorizon(st *step) record.Result {
	w := s.write(st.writer)
	w.Stamp = max(0, min(st.op.Delta, s.stamp))
	s.add(record.OfHorizon.Key(), record.State{}, []record.Sibling{record.Holding(w, nil)})
	return record.Result{}
}

// adopt puts a loser from a backup in its key's history.
func (s *sequencer) adopt(st *step) record.Result {
	key, state := st.op.Key, s.state(st).Clone()
	var hidden []record.Sibling
	result := record.Result{Status: record.Unreadable}
	if archived, err := s.store.Losers(key); err == nil {
		state, hidden, result = state.Adopt(st.op, append(archived, s.drafts.byKey[string(key)]...), s.write(st.writer))
	}
	s.add(key, state, hidden)
	return result
}

// fill sets a key that has no value.
func (s *sequencer) fill(st *step) record.Result {
	set := *st
	set.op.Kind, set.op.Cond = record.Set, record.IfAbsent
	return s.run(&set)
}
