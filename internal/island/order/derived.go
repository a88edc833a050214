package order

import (
	"bytes"
	"iter"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// These ops read a key, or make a value from one. What they log is an ordinary state, so no other node runs them.

// MaxToldBytes bounds the values in one request's answer, which must fit a link's message beside their states.
const MaxToldBytes = 512 << 10

// read runs a Read or a Declare.
func (s *sequencer) read(st *step) record.Result {
	state := s.livingCopy(st)
	if !s.work.inScript { // whose keys have their entries
		s.add(st.op.Key, state, nil)
		s.noteTies(st.op.Key, state)
	}
	if t := state.Type(); t != record.TypeString {
		return record.Result{Status: record.OtherType, Existed: true, Old: []byte{byte(t)}, Number: state.Deadline()}
	}
	value, exists := state.Value(nil)
	if !st.op.WantOld || !exists {
		value = nil
	}
	return record.Result{Status: record.Skipped, Existed: exists, Old: value, Number: state.Deadline()}
}

// showsHalf reports whether a request would show some keys out of step: as a read here would, and for as long as a split lasts.
func (s *sequencer) showsHalf(steps []step) (readsTorn, tellsTorn bool) {
	var reads []*step
	writesSeveral := false
	for i := range steps {
		writesSeveral = writesSeveral || steps[i].op.Several
		if kind := steps[i].op.Kind; kind == record.Read || kind == record.Select || kind == record.Declare {
			reads = append(reads, &steps[i])
		}
	}
	return len(reads) > 1 && s.torn(reads), (len(reads) > 0 || writesSeveral) && s.tellsTorn(steps)
}

func (s *sequencer) torn(reads []*step) bool {
	several := slices.ContainsFunc(reads, func(st *step) bool { return !bytes.Equal(st.op.Key, reads[0].op.Key) })
	var carried frontier.Frontier
	if coming := reads[0].completed; coming != nil {
		carried = coming.All
	}
	for _, st := range reads { // a keeper that is ahead of its host brings its state of every key
		if st.holding != nil {
			carried = carried.Union(st.holding.held)
		}
	}
	return several && s.Torn(carried, func(yield func([]byte, record.State) bool) {
		for _, st := range reads {
			if !yield(st.op.Key, s.state(st)) {
				return
			}
		}
	})
}

// Torn judges the states of several keys, which have all that some records have made of them; see fresh.Tear.
type Torn func(carried frontier.Frontier, states iter.Seq2[[]byte, record.State]) bool

// require runs a Require. The steps that rest on a key cannot be put before a later write of it, so then they come last.
func (s *sequencer) require(st *step) record.Result {
	state := s.livingCopy(st)
	s.add(st.op.Key, state, nil)
	if s.noteTies(st.op.Key, state); s.meets(&st.op, state) {
		if s.overwrittenSince(st, state) {
			s.lastUntil = max(s.lastUntil, len(s.results)+int(st.op.Delta))
		}
		return record.Result{Status: record.Skipped}
	}
	s.unmet = st.op.Delta - 1
	return record.Result{Status: record.Outdated}
}

// edit runs an op whose kind Edits, as an increment if it can, and else as a Set.
func (s *sequencer) edit(st *step) record.Result {
	state := s.living(st)
	value, result := state.Edit(&st.op)
	if result.Status != record.Applied {
		s.add(st.op.Key, state.Clone(), nil)
		return result
	}
	set := &s.edited
	if *set = *st; !st.op.Kind.Counts() || !state.CountTo(&set.op, value) && !s.countsScore(state, &set.op, value) {
		set.op.Kind, set.op.Cond, set.op.Value, set.op.Timing = record.Set, record.Derived, value, record.KeepDeadline
	}
	result.Status = s.run(set).Status
	return result
}

func (s *sequencer) countsScore(state record.State, op *record.Op, value []byte) bool {
	return op.Kind == record.AddScore && state.CountScore(op, value)
}

// copy runs a Copy. The Require before it has left its source among the pending states, with all that the request carried.
func (s *sequencer) copy(st *step) record.Result {
	source, set := s.pending.get(st.op.Match), *st
	if source.Type() != record.TypeString {
		return s.copyMembers(st, source)
	}
	set.op.Kind = record.Set
	set.op.Value, _ = source.Value(nil)
	if set.op.Delta = source.Deadline(); set.op.Delta != 0 {
		set.op.Timing = record.At
	}
	return s.run(&set)
}
