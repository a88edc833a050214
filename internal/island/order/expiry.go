package order

import (
	"atoll/internal/data/record"
)

// living is state, after logging the end of each life whose deadline has come. So no write builds on one.
func (s *sequencer) living(st *step) record.State {
	state := s.state(st)
	st.op.Freed = st.op.Cond == record.IfVersion && !state.Written() && s.freedSince(st.op.Key, st.op.Match)
	if record.Due(state.Due(), s.clock.Now) {
		if next, hidden, ok := state.Without(s.store.Horizon()).End(s.clock, s.builder.Next()); ok {
			s.turns.inherit(st.op.Key, state)
			s.add(st.op.Key, next, hidden)
			state = next
		}
	}
	if state.HasHead() {
		return s.overHead(st, s.ownHead(st.op.Key, state))
	}
	return state
}

// ownHead is the latest state of a key with a head, in memory that is not used again. A pending one is in that already.
func (s *sequencer) ownHead(key []byte, latest record.State) record.State {
	if pending := s.pending.get(key); pending.Covers(latest) {
		return pending
	}
	return latest.Clone()
}

// livingCopy is living, in memory of its own. A state with a head is in that already.
func (s *sequencer) livingCopy(st *step) record.State {
	state := s.living(st)
	if state.HasHead() {
		return state
	}
	return state.Clone()
}

// stringsOnly, as the condition of an End, keeps it from logging a head ahead of its rows.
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
