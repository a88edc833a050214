package order

import "atoll/internal/data/record"

// shed archives some losers of a step's key, which were spare when the op was made.
func (s *sequencer) shed(st *step, state record.State, losers []record.Sibling) record.Result {
	key := st.op.Key
	if len(losers) == 0 || !s.store.LosersLast(losers) || st.completed != nil && s.Scout.MayChange(key, st.completed.All) {
		s.add(key, record.State{}, nil)
		return record.Result{Status: record.Skipped}
	}
	s.add(key, state.Shed(losers, s.builder.Next()), s.unaged(state, losers))
	return record.Result{}
}

func (s *sequencer) shedString(st *step) record.Result {
	state := s.state(st).Clone()
	return s.shed(st, state, state.Spare())
}

func (s *sequencer) shedRow(st *step, o *opened) record.Result {
	state := s.state(st).Clone()
	if !s.mayTidy(st, o.step.op.Key, &o.head) {
		return s.shed(st, state, nil)
	}
	return s.shed(st, state, o.head.Spare(o.kind, state, s.Gone))
}
