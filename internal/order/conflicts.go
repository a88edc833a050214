package order

import "atoll/internal/record"

// resolve runs a restore or a dismissal.
func (s *sequencer) resolve(st *step) record.Result { return s.editHistory(st, record.State.Resolve) }

// adopt puts a loser from a backup in its key's history.
func (s *sequencer) adopt(st *step) record.Result { return s.editHistory(st, record.State.Adopt) }

// An edit runs an op that needs its key's history.
type edit func(record.State, record.Op, []record.Sibling, record.Write) (record.State, []record.Sibling, record.Result)

func (s *sequencer) editHistory(st *step, run edit) record.Result {
	key, state := st.op.Key, s.state(st).Clone()
	var archived, hidden []record.Sibling
	var err error
	if !st.op.Replaces() {
		archived, err = s.store.Losers(key)
	}
	result := record.Result{Status: record.Unreadable}
	if err == nil {
		state, hidden, result = run(state, st.op, append(archived, s.drafts.byKey[string(key)]...), s.write(st.writer))
	}
	s.add(key, state, hidden)
	return result
}

// raiseHorizon writes a note whose stamp is the horizon.
func (s *sequencer) raiseHorizon(st *step) record.Result {
	w := s.write(st.writer)
	w.Stamp = max(0, min(st.op.Delta, s.stamp))
	s.add(record.OfHorizon.Key(), record.State{}, []record.Sibling{record.Holding(w, nil)})
	return record.Result{}
}

// fill sets a key that has no value.
func (s *sequencer) fill(st *step) record.Result {
	set := *st
	set.op.Kind, set.op.Cond = record.Set, record.IfAbsent
	return s.run(&set)
}
