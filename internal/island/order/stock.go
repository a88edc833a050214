package order

import (
	"slices"

	"github.com/zeebo/xxh3"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/island/stock"
)

// hasGrants announces a request's takes, and reports whether none has a holder to wait for.
func (s *sequencer) hasGrants(steps []step) bool {
	all := true
	var last *stock.Want
	var supplies map[string][]record.Op // since each key's last take
	for i := 0; i < len(steps); i++ {
		switch st := &steps[i]; st.op.Kind {
		case record.Guard:
			guarded := steps[i+1:][:min(uint64(st.op.Delta), uint64(len(steps)-i-1))]
			if slices.ContainsFunc(guarded, func(st step) bool { return st.op.Kind.MovesStock() }) && record.First(s.notes(st.op.Key), record.Done) != nil {
				i += len(guarded) // a repeat moves no unit
			}
		case record.Supply:
			if supplies == nil {
				supplies = map[string][]record.Op{}
			}
			supplies[string(st.op.Key)] = append(supplies[string(st.op.Key)], st.op)
		case record.Uncount:
			if s.state(st).Ledger() == nil {
				continue
			}
			fallthrough
		case record.Take:
			if st.want == nil {
				st.want = s.Stocks.Want(s.now, &st.op, st.writer, s.state(st), supplies[string(st.op.Key)], last)
			}
			delete(supplies, string(st.op.Key))
			all, last = all && st.want.Ready(), st.want
		}
	}
	return all
}

// Granted says that some takes of a key need wait no longer. The others go on listening for theirs.
func (s *sequencer) Granted(key []byte) {
	ws, hash := &s.waiters, xxh3.Hash(key)
	waiting := ws.byKey[hash]
	s.Learned(key)
	if waiting = slices.DeleteFunc(waiting, func(w *waiter) bool { return !w.lacksState }); len(waiting) > 0 {
		ws.byKey[hash], ws.listening = waiting, ws.listening+len(waiting)
	}
}

// endWants follows a request's answer.
func (s *sequencer) endWants(steps []step) {
	for i := 0; s.Stocks.Busy() && i < len(steps); i++ {
		if w := steps[i].want; w != nil {
			s.Stocks.Done(w)
		}
	}
}

// runOnStock runs an op whose key must be a stock.
func (s *sequencer) runOnStock(st *step) record.Result {
	if st.op.Kind == record.Take && st.want == nil { // its ID has expired since hasGrants took it for a repeat
		return record.Result{Status: record.Ungranted}
	}
	state := s.living(st).Clone()
	ledger, result := s.Stocks.Run(&st.op, st.writer, state, st.want)
	if result.Status != record.Applied {
		s.add(st.op.Key, state, nil)
		return result
	}
	w := s.write(st.writer)
	if w.Stamp = s.turns.admit(&st.op, state); s.turns.late {
		return record.Result{}
	}
	st.op.Absent = s.absent(&st.op, state)
	write := state.WithLedger
	if _, exists := state.Value(nil); !exists {
		write = state.Founded
	} else if paid := s.Stocks.Repay(&st.op, state, &ledger); len(paid) > 0 {
		write = func(g record.Ledger, by *record.Op, w record.Write) (record.State, []record.Sibling, record.Result) {
			return state.Corrected(g, paid, by, w)
		}
	} else if state.UnitsInDoubt() > 0 && s.Stocks.InDoubt(state) == 0 {
		write = state.Confirmed
	}
	next, hidden, written := write(ledger, new(st.op), w) // see keepStep
	if s.addValue(st.op.Key, next, s.unaged(state, hidden)); st.op.Kind == record.Reclaim {
		written.Number = result.Number
	}
	return written
}

// countsOnceAnyway reports whether op is a restore's, whose repeat the join takes back.
func (s *sequencer) countsOnceAnyway(op *record.Op) bool {
	return op.Cond == record.IfAbsent
}

func (s *sequencer) uncountStock(st *step, state record.State) record.Result {
	ledger, made := s.Stocks.Uncount(&st.op, state, st.want)
	w := s.write(st.writer)
	next, hidden, result := state.Corrected(ledger, made, &st.op, w)
	s.add(st.op.Key, next, append(s.unaged(state, hidden), state.Overdraft(next, w)...))
	return result
}

// vetoes reports whether a step's status refuses its whole request. Half of an MSET must not run, and an ID must not remember a passing failure.
// A SET that fails must not share a receipt with other commands; see onlyMetStocks.
func (s *sequencer) vetoes(st *step, status record.Status) bool {
	return status == record.Ungranted || status == record.WrongType && (st.op.Several || Blind(st.op) && s.request[0].op.Shared)
}

// onlyMetStocks reports whether a request was of plain SETs, and all failed. It gets no receipt, since a client takes SAVED for their OK.
func (s *sequencer) onlyMetStocks(steps []step) bool {
	for i := range steps {
		if s.results[i].Status != record.WrongType || !Blind(steps[i].op) {
			return false
		}
	}
	return true
}

// Latest is a key's state after all that the host has ordered.
func (s *sequencer) Latest(key []byte) record.State {
	return s.state(&step{op: record.Op{Key: key}}).Clone()
}

// Log is all the records of the host's origin so far.
func (s *sequencer) Log() frontier.Frontier {
	return frontier.Of(frontier.Range{Origin: s.next.Origin, First: 1, Last: s.next.Seq - 1})
}
