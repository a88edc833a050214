package order

import (
	"slices"

	"atoll/internal/epoch"
	"atoll/internal/frontier"
	"atoll/internal/record"
	"atoll/internal/store"
)

// A sequencer runs requests, each once and in its requester's order, and writes
// the resulting states into batches.
type sequencer struct {
	store   *store.Store
	marks   epoch.Marks
	next    frontier.Dot
	partial *epoch.Partial

	builder *record.Builder
	stamp   int64

	// pending holds the states that are ordered and not yet in the store;
	// pendingKeys lists them by sequence number, so that they can be let go.
	pending     map[string]pendingState
	pendingKeys []pendingKey
}

type pendingState struct {
	state record.State
	seq   uint64
}

type pendingKey struct {
	key string
	seq uint64
}

func newSequencer(o *epoch.Opening, s *store.Store) sequencer {
	return sequencer{store: s, marks: epoch.Marks{}, next: o.Start, partial: o.Partial, pending: map[string]pendingState{}}
}

func (s *sequencer) begin(stamp int64) { s.builder, s.stamp = record.NewBuilder(s.next), stamp }

// finish returns the batch since begin, unless it is empty.
func (s *sequencer) finish() (record.Batch, bool) {
	if s.builder.Next() == s.next {
		return record.Batch{}, false
	}
	s.next = s.builder.Next()
	return s.builder.Finish(), true
}

// orderNext takes the first request off u. A repeat is dropped, and so is a
// request that has overtaken a lost one: its requester will send both again.
func (s *sequencer) orderNext(u *bundle) {
	if len(u.requests) == 0 {
		return
	}
	steps, seq := u.requests[0], u.first
	u.requests, u.first = u.requests[1:], u.first+1
	if seq != max(s.marks[u.ticket]+1, u.floor) {
		return
	}
	s.marks[u.ticket] = seq
	answer := record.Answer{Ticket: u.ticket, Seq: seq}
	if !s.knows(steps) || s.tooLarge(steps) {
		s.builder.Add(steps[0].op.Key, record.State{}, nil) // an answer with no results is a refusal
	} else {
		answer.Results = make([]record.Result, len(steps))
		for i, st := range steps {
			dot := s.builder.Next()
			var state record.State
			state, answer.Results[i] = s.run(s.builder, st)
			key := string(st.op.Key)
			s.pending[key] = pendingState{state, dot.Seq}
			s.pendingKeys = append(s.pendingKeys, pendingKey{key, dot.Seq})
		}
	}
	s.builder.Answer(answer)
}

// run adds one operation's entry to b. An operation that changes nothing gets
// an entry too, so that its client's node holds the state behind the answer.
func (s *sequencer) run(b *record.Builder, st step) (record.State, record.Result) {
	state, hidden, result := s.state(st).Apply(st.op, record.Write{Dot: b.Next(), Stamp: s.stamp, Writer: st.writer})
	b.Add(st.op.Key, state, hidden)
	return state, result
}

func (s *sequencer) state(st step) record.State {
	state := s.store.State(st.op.Key)
	if p, ok := s.pending[string(st.op.Key)]; ok {
		state = record.Join(state, p.state)
	}
	if st.carries {
		state = record.Join(state, st.carried)
	}
	return state
}

// knows reports whether the host can tell what the steps would do. With no whole
// copy, it can for a plain set, and for a key that its island has written.
func (s *sequencer) knows(steps []step) bool {
	return s.partial == nil || !slices.ContainsFunc(steps, func(st step) bool {
		blind := st.op.Kind == record.Set && st.op.Cond == record.Always && !st.op.WantOld
		return !blind && !s.state(st).Touches(s.partial.Written)
	})
}

// tooLarge tries the steps on a scratch batch: many keys with large losers to
// archive can make far more bytes than the request has.
func (s *sequencer) tooLarge(steps []step) bool {
	if len(steps) == 1 {
		return false
	}
	scratch := record.NewBuilder(s.builder.Next())
	for _, st := range steps {
		if s.run(scratch, st); scratch.Size() > maxEncodedBytes {
			return true
		}
	}
	return false
}

// Applied lets go of the pending states that b has put in the store.
func (s *sequencer) Applied(b record.Batch) {
	if b.Range.Origin != s.next.Origin {
		return
	}
	for len(s.pendingKeys) > 0 && s.pendingKeys[0].seq <= b.Range.Last {
		k := s.pendingKeys[0]
		s.pendingKeys = s.pendingKeys[1:]
		if s.pending[k.key].seq == k.seq {
			delete(s.pending, k.key)
		}
	}
}
