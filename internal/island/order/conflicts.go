package order

import (
	"atoll/internal/data/record"
)

// resolve runs a restore or a dismissal.
func (s *sequencer) resolve(st *step) record.Result {
	result := s.editHistory(st, record.State.Resolve)
	if result.Status == record.Applied && st.op.Kind == record.Dismiss && record.IsRow(st.op.Key) {
		o := &s.opened
		if next, hidden := o.head.WithoutDismissed(o.kind, s.state(st).Clone(), string(st.op.Match), s.builder.Next()); hidden != nil {
			s.add(st.op.Key, next, hidden)
		}
	}
	return result
}

// adopt puts a loser from a backup, or an orphan one, in its key's history.
func (s *sequencer) adopt(st *step) record.Result {
	if orphan := st.op.Rescued(); orphan != nil {
		s.rescue(st, orphan)
		return record.Result{}
	}
	if st.op.Cond == record.Derived && s.shows(st) {
		s.add(st.op.Key, s.state(st).Clone(), nil)
		return record.Result{Status: record.Skipped}
	}
	return s.editHistory(st, record.State.Adopt)
}

// An edit runs an op that needs its key's history.
type edit func(record.State, record.Op, []record.Sibling, record.Write) (record.State, []record.Sibling, record.Result)

func (s *sequencer) editHistory(st *step, run edit) record.Result {
	key, state := st.op.Key, s.state(st).Clone()
	archived, horizon, err := s.losers(st)
	if err != nil {
		s.add(key, state, nil)
		return record.Result{Status: record.Unreadable}
	}
	st.op.Absent = s.absent(&st.op, state)
	next, hidden, result := run(state.Without(horizon), st.op, archived, s.write(st.writer))
	if !state.IsZero() && next.SameVersion(state.Without(horizon)) {
		next = state // with its aged losers, since only a write may change a state
	}
	s.addValue(key, next, hidden)
	return result
}

// logNote writes a note that holds the op's value.
func (s *sequencer) logNote(topic record.Topic, st *step) record.Result {
	s.add(topic.Key(), record.State{}, []record.Sibling{record.Holding(s.write(st.writer), st.op.Value)})
	return record.Result{}
}

// fill sets a key that has no value.
func (s *sequencer) fill(st *step) record.Result {
	set := *st
	set.op.Kind, set.op.Cond = record.Set, record.IfAbsent
	return s.run(&set)
}
