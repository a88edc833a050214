package store

import (
	"cmp"

	"atoll/internal/data/record"
)

// tidying is a Tidier's notes on one collection.
type tidying struct {
	done  bool          // its rows need no other look, while the floor and the Tidier's attempt stay the same
	under *record.Floor // at that look
	by    *attempt
	// awaited hid rows that another island may yet want. Once it is in the floor, none can, and it is settled.
	// Both are void once a merge has brought rows back.
	awaited, settled *record.Head
}

func (t *tidying) reopen() { t.done = false }

// An attempt lasts until one of its ops fails. It has a size, so that each has an address of its own.
type attempt struct{ _ byte }

// A Tidier goes round a store for the rows that their heads hide. Its zero value is ready. A store may have only one at a time.
type Tidier struct {
	attempt  *attempt
	failed   bool
	patient  bool
	untidied uint64 // the store's, when the round began
	under    *record.Floor

	inRound bool
	key     string // where the round goes on
	entered bool   // that key, and then these say where
	kind    record.Type
	name    string

	stream string // where NextStreams goes on
}

// Next gives the next ops that a host should run. It takes a bounded time, so there may be more even if it gives none.
// It begins another round only if told to, since that would find the rows again whose ops have yet to run.
func (w *Tidier) Next(s *Store, most int, mayBegin bool) (ops []record.Op) {
	s.mu.lock()
	defer s.mu.unlock()
	c, floor := &s.collections, s.Floor()
	if !w.inRound {
		if w.failed && mayBegin {
			w.attempt, w.failed = nil, false
			return nil // which makes a pause
		}
		if !mayBegin || w.attempt != nil && w.untidied == c.untidied && w.under == floor {
			return nil
		}
		*w = Tidier{attempt: cmp.Or(w.attempt, new(attempt)), untidied: c.untidied, under: floor, stream: w.stream, patient: w.patient}
	}
	turn := tidyTurn{store: s, left: most}
	w.inRound = false
	c.untidy.Ascend(w.key, func(key string) bool {
		w.entered, w.key = w.entered && key == w.key, key
		w.inRound = turn.left <= 0 || !w.visit(c.byKey[key], &turn)
		return !w.inRound
	})
	return turn.ops
}

// Expect says whether another island may yet bring writes. One may replace a head that has lost, and win with its rows.
// So those are not ended meanwhile, or the order of the meetings would decide. They are listed as conflicts all the same.
func (w *Tidier) Expect(more bool) {
	w.failed, w.patient = w.failed || w.patient && !more, more
}

// InRound reports whether Next has stopped short of the end.
func (w *Tidier) InRound() bool { return w.inRound }

// Failed says that an op has not taken effect.
func (w *Tidier) Failed() { w.failed = true }

// Untidy reports whether a Tidier may have work. It takes no lock.
func (s *Store) Untidy() bool { return s.collections.anyUntidy.Load() }

type tidyTurn struct {
	store *Store
	left  int
	ops   []record.Op
	loan  Loan
}

func (t *tidyTurn) add(op record.Op) {
	t.ops, t.left = append(t.ops, op), t.left-len(op.Key)/64
}

// visit reports whether it has come to the end of a collection.
func (w *Tidier) visit(m *members, turn *tidyTurn) bool {
	s, key := turn.store, []byte(m.key)
	if turn.left--; !w.entered {
		floor := s.Floor()
		if m.done && m.under == floor && m.by == w.attempt {
			return true
		}
		m.done, m.under, m.by = true, floor, w.attempt
		w.entered, w.kind, w.name, m.settled = true, 0, "", nil
		if m.awaited != nil && m.awaited.Within(floor.Records) {
			m.settled, m.awaited = m.awaited, nil
		}
		if m.head.Within(floor.Records) {
			m.settled = new(m.head)
		}
		if m.hollow() {
			turn.add(record.Op{Kind: record.Tidy, Key: key})
		}
	}
	head := m.head
	contested := head.Contested || s.history.mayList(key)
	for ; w.kind < record.Types; w.kind, w.name = w.kind+1, "" {
		for name := range m.hidden[w.kind].From(w.name) {
			if w.name = name; turn.left <= 0 {
				return false
			}
			row := record.AppendRowKey(nil, w.kind, key, name)
			state := s.states.lend(&turn.loan, row)
			turn.left -= 1 + state.Size()/1024
			// A shelf is listed only once it is archived, and such a count has no lasting version before.
			head.Contested = contested && (!w.patient || w.kind == record.TypeShelf || state.CountsFromNothing())
			if !head.Awaits(w.kind, state) && !head.OnlyRepeats(w.kind, state) || m.settled != nil && m.settled.Hides(w.kind, state) {
				turn.add(head.TidyOp(row))
			} else if m.awaited == nil {
				m.awaited = new(m.head)
			}
		}
	}
	w.entered = false
	return true
}
