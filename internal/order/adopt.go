package order

import "atoll/internal/record"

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
