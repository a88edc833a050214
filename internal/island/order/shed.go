package order

import (
	"slices"

	"atoll/internal/data/record"
)

// shed archives some losers of a step's key, which were spare when the op was made.
func (s *sequencer) shed(st *step, state record.State, spare record.Spare) record.Result {
	key, losers := st.op.Key, spare.Losers
	if len(losers) == 0 || !s.store.LosersLast(losers) || st.completed != nil && s.Scout.MayChange(key, st.completed.All) {
		s.add(key, record.State{}, nil)
		return record.Result{Status: record.Skipped}
	}
	listed := slices.DeleteFunc(s.unaged(state, losers), func(a record.Sibling) bool { return !slices.ContainsFunc(losers, a.Is) })
	s.add(key, state.Shed(spare, s.builder.Next()), listed)
	return record.Result{}
}

func (s *sequencer) shedString(st *step) record.Result {
	state := s.state(st).Clone()
	return s.shed(st, state, state.Spare(s.Gone))
}

func (s *sequencer) shedRow(st *step, o *opened) record.Result {
	state := s.state(st).Clone()
	if !s.mayTidy(st, o.step.op.Key, &o.head) {
		return s.shed(st, state, record.Spare{})
	}
	return s.shed(st, state, o.head.Spare(o.kind, state, s.Gone))
}
