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

	pending *pending

	// Memory that is used again: for the bundle being ordered, for one request, and for one step.
	steps   []step
	keys    [][]byte
	results []record.Result
	loan    store.Loan
}

func newSequencer(o *epoch.Opening, s *store.Store) sequencer {
	return sequencer{store: s, marks: epoch.Marks{}, next: o.Start, partial: o.Partial, pending: newPending()}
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
	if u.steps == nil {
		s.open(u)
	}
	steps, seq := u.steps[:u.requests[0]], u.first
	u.steps, u.requests, u.first = u.steps[len(steps):], u.requests[1:], u.first+1
	if seq != max(s.marks[u.ticket]+1, u.floor) {
		return
	}
	s.marks[u.ticket] = seq
	answer := record.Answer{Ticket: u.ticket, Seq: seq}
	if s.knows(steps) && s.runAll(steps) {
		answer.Results = s.results
	} else {
		s.builder.Add(steps[0].op.Key, record.State{}, nil) // an answer with no results is a refusal
	}
	s.builder.Answer(answer)
}

// open decodes a bundle when its turn comes, and fetches all its keys' memory at once.
func (s *sequencer) open(u *bundle) {
	clear(s.steps)
	clear(s.keys)
	s.steps, s.keys = u.appendSteps(s.steps[:0]), s.keys[:0]
	for i := range s.steps {
		s.keys = append(s.keys, s.steps[i].op.Key)
	}
	s.store.Prefetch(s.keys)
	u.steps = s.steps
}

// runAll runs a request, or none of it if it proves too large: many keys with
// large losers to archive can make far more bytes than the request has.
func (s *sequencer) runAll(steps []step) bool {
	start, first, size := s.builder.Position(), s.builder.Next().Seq, s.builder.Size()
	clear(s.results)
	s.results = s.results[:0]
	for i := range steps {
		s.results = append(s.results, s.run(&steps[i]))
		if len(steps) > 1 && s.builder.Size()-size > maxEncodedBytes {
			s.builder.Rewind(start)
			s.pending.takeBack(first)
			return false
		}
	}
	return true
}

// run adds one operation's entry to the batch. An operation that changes nothing
// gets an entry too, so that its client's node holds the state behind the answer.
func (s *sequencer) run(st *step) record.Result {
	dot := s.builder.Next()
	state, hidden, result := s.state(st).Apply(st.op, record.Write{Dot: dot, Stamp: s.stamp, Writer: st.writer})
	s.builder.Add(st.op.Key, state, hidden)
	if result.Status != record.Applied || st.op.Kind == record.Incr {
		state = state.Clone() // these keep some of the old state, which is on loan
	}
	s.pending.add(st.op.Key, state, dot.Seq)
	return result
}

// state is valid until the next call.
func (s *sequencer) state(st *step) record.State {
	state := record.Join(s.store.Lend(&s.loan, st.op.Key), s.pending.get(st.op.Key))
	if st.carries {
		state = record.Join(state, st.carried)
	}
	return state
}

// knows reports whether the host can tell what the steps would do. With no whole
// copy, it can for a plain set, and for a key that its island has written.
func (s *sequencer) knows(steps []step) bool {
	return s.partial == nil || !slices.ContainsFunc(steps, func(st step) bool {
		return !Blind(st.op) && !s.state(&st).Touches(s.partial.Written)
	})
}

// Applied lets go of the pending states that b has put in the store.
func (s *sequencer) Applied(b record.Batch) {
	if b.Range.Origin == s.next.Origin && s.pending != nil { // a sealed host has none
		s.pending.dropThrough(b.Range.Last)
	}
}
