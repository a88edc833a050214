package order

import (
	"atoll/internal/data/record"
)

// living is state, after logging the end of a value whose deadline has come. So no write builds on one.
func (s *sequencer) living(st *step) record.State {
	state := s.state(st)
	if state.Vacated() {
		state = s.unlessRefilled(st, state.Clone())
	}
	st.op.Freed = st.op.Cond == record.IfVersion && !state.Written() && s.freedSince(st.op.Key, st.op.Match)
	if !record.Due(state.Deadline(), s.clock.Now) {
		if state.HasHead() {
			return s.settled(st, state.Clone())
		}
		return state
	}
	if s.endsTooSoon(state) {
		s.await(st.op.Key)
		return state
	}
	s.turns.inherit(st.op.Key, state)
	s.clock.Revives = true
	clock := s.clock
	if clock.Unseen = s.unseen(st.op.Key, state); clock.Unseen != nil && s.Carried != nil { // those are coming, as in a merge by a link
		*clock.Unseen = clock.Unseen.Minus(s.Carried())
	}
	next, hidden := state.Without(s.store.Horizon()).End(clock, s.builder.Next())
	s.add(st.op.Key, next, hidden)
	return next
}

// endsTooSoon reports whether a value is in part that of an island which this one is only now meeting. That island may have ended its
// part already, and an end here would take this island's along. The merge's epoch begins in a moment, and a request then fetches its key.
func (s *sequencer) endsTooSoon(state record.State) bool {
	return state.Forked() && s.Meeting != nil && s.Meeting() && !state.Within(s.shared.Union(s.from(1)))
}

// stringsOnly, as the condition of an End, keeps it from logging a head ahead of its rows. An earlier release ignores that.
const stringsOnly = record.Derived

// Pulls change nothing, but have the host log what a merge has made of some keys. A collection's result is OtherType.
func Pulls(keys [][]byte) (ops []record.Op) {
	for _, key := range keys {
		ops = append(ops, record.Op{Kind: record.End, Key: key, Cond: stringsOnly})
	}
	return ops
}

// end logs a key's state if that is not due, since a reader that asked may lack its later deadline.
func (s *sequencer) end(st *step) record.Result {
	if st.op.Cond == stringsOnly && s.state(st).HasHead() {
		s.add(st.op.Key, record.State{}, nil)
		return record.Result{Status: record.OtherType}
	}
	dot := s.builder.Next()
	if state := s.living(st); s.builder.Next() == dot {
		s.add(st.op.Key, state.Clone(), nil)
		return record.Result{Status: record.Skipped}
	}
	return record.Result{}
}
