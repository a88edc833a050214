package store

import (
	"slices"
	"sync"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// A copy that lacks part of the floor has missed markers that no longer exist, as an old disk or a forgotten
// node's has. So a parcel for it ends with the survivors: the writes in the floor that are still siblings. The
// copy drops all others. That is true at any time and for any copy, so it is as safe to repeat as a join.
//
// A list of the rows alone follows, since a hash's token has the dot of its first field, and outlasts that.
// A copy that lacks only part of a partial floor gets just that one.
//
//	note = range, count, the distance of each seq from the last; or two bytes before the first note;
//	       or after the last note: empty, or one byte for a list of rows
const seqsPerNote = 4096

// survivors is what has come of such a list.
type survivors struct {
	of     frontier.Frontier
	seqs   map[frontier.Origin][]uint64 // sorted
	whole  bool
	ofRows bool
}

// ExportSurvivors emits the chunks that must end a parcel for a holder of have, if there are any.
// They must follow all that the store has taken in by the time that it returns.
func (s *Store) ExportSurvivors(have frontier.Frontier, emit func(chunk []byte) error) error {
	floor := s.Floor()
	if !have.Covers(floor.Records) {
		if err := s.ExportFreedTimes(emit); err != nil {
			return err
		} else if err := s.exportSurvivors(floor.Records, false, emit); err != nil {
			return err
		}
	}
	if have.Covers(floor.OfRows()) {
		return nil
	}
	return s.exportSurvivors(floor.OfRows(), true, emit)
}

func (s *Store) exportSurvivors(floor frontier.Frontier, ofRows bool, emit func(chunk []byte) error) error {
	x := export{store: s, emit: emit}
	defer x.out.release()
	seqs := map[frontier.Origin][]uint64{}
	s.eachState(ofRows, func(_ int, state record.State) {
		for d := range state.Writes {
			if floor.Has(d) {
				seqs[d.Origin] = append(seqs[d.Origin], d.Seq)
			}
		}
	})
	for _, list := range seqs {
		slices.Sort(list)
	}
	x.addNote(record.OfSurvivors, unlogged([]byte{0, 0}))
	for _, r := range floor {
		for r.Len() > 0 {
			left, part := seqs[r.Origin], r
			n, _ := slices.BinarySearch(left, r.Last+1)
			if n > seqsPerNote {
				n, part.Last = seqsPerNote, left[seqsPerNote-1]
			}
			note, last := wire.AppendUint(part.Append(nil), uint64(n)), part.First
			for _, seq := range left[:n] {
				note, last = wire.AppendUint(note, seq-last), seq
			}
			x.addNote(record.OfSurvivors, unlogged(note))
			if err := x.emitIfFull(); err != nil {
				return err
			}
			seqs[r.Origin], r.First = left[n:], part.Last+1
		}
	}
	x.addNote(record.OfSurvivors, unlogged(make([]byte, count(ofRows))))
	return emit(x.out.finish())
}

// eachState visits all rows, or just those of members, in short turns with a read lock.
func (s *Store) eachState(onlyMembers bool, visit func(row int, state record.State)) {
	for row := 0; s.turnOfStates(row, onlyMembers, visit); row += entriesPerTurn {
	}
}

// turnOfStates is one such turn. It reports whether rows are left.
func (s *Store) turnOfStates(first int, onlyMembers bool, visit func(row int, state record.State)) (more bool) {
	defer s.mu.read().RUnlock()
	var coder record.Coder
	t := &s.states
	for row := first; row < min(first+entriesPerTurn, t.rows.len); row++ {
		if row%groupSize == 0 && (!onlyMembers || t.members.word(row) != 0) {
			t.prefetchFrom(row)
		}
		if !t.unused.has(row) && (!onlyMembers || t.members.has(row)) {
			_, rest := t.key(t.cell(t.rows.at(row).at))
			state, _ := t.decode(&coder, rest)
			visit(row, state)
		}
	}
	return first+entriesPerTurn < t.rows.len
}

func (v *survivors) add(note *record.Sibling) {
	r := wire.NewReader(note.Held())
	if v.whole, v.ofRows = r.Len() <= 1, r.Len() == 1; v.whole {
		return
	} else if r.Len() == 2 { // a transfer that was cut may have left the start of another list
		*v = survivors{}
		return
	}
	part := frontier.ReadRange(r)
	seqs, last := v.seqs[part.Origin], part.First
	for range r.Count() {
		last += r.Uint()
		seqs = append(seqs, last)
	}
	if r.Done() != nil {
		return
	}
	if v.seqs == nil {
		v.seqs = map[frontier.Origin][]uint64{}
	}
	v.of, v.seqs[part.Origin] = v.of.Add(part), seqs
}

func (v *survivors) lack(d frontier.Dot) bool {
	if !v.of.Has(d) {
		return false
	}
	_, found := slices.BinarySearch(v.seqs[d.Origin], d.Seq)
	return !found
}

// keepOnlySurvivors acts once a list is whole. The floor comes into force first, or a batch could bring a dropped write back.
// It reads every key, so it holds outer only for the turns that change some.
func (s *Store) keepOnlySurvivors(outer sync.Locker) {
	h := &s.history
	stripe := s.mu.read()
	whole := h.survivors.whole
	if stripe.RUnlock(); !whole {
		return
	}
	outer.Lock()
	s.mu.lock()
	list := h.survivors
	h.survivors = survivors{}
	h.floors.enforce(h.floors.expected)
	if !list.ofRows {
		s.states.reaper.noteLoss(list.of)
	}
	s.mu.unlock()
	outer.Unlock()
	for row, more := 0, true; more; row += entriesPerTurn {
		var changes []record.Entry
		more = s.turnOfStates(row, list.ofRows, func(row int, state record.State) {
			if kept := state.WithoutSiblings(list.lack); !state.Covers(kept) {
				changes = append(changes, record.Entry{Key: s.states.keyAt(nil, uint32(row)), State: kept.Clone()})
			}
		})
		if len(changes) > 0 {
			outer.Lock()
			s.Join(changes)
			outer.Unlock()
		}
	}
}
