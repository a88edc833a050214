package order

import (
	"slices"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
)

// Under an ID, each try of a blocked pop that is given the ID's answer has its name in a note, and a hold of its own.
// The answer stands until all of those have been released. So it never decides where a member is.

// triesGiven lists the tries that have been given a run's answer, and have not been released.
func triesGiven(notes []record.Note, done *record.Note) []record.TryName {
	tries := []record.TryName{done.Try}
	for i := range notes {
		if n := &notes[i]; n.Fact == record.Resent && n.OfPop && n.Of == done.Try {
			tries = append(tries, n.Try)
		}
	}
	return slices.DeleteFunc(tries, func(try record.TryName) bool { return isUndone(notes, try) })
}

func isUndone(notes []record.Note, try record.TryName) bool {
	return slices.ContainsFunc(notes, func(n record.Note) bool { return n.Fact == record.Undone && n.OfPop && n.Try == try })
}

// withoutUndone leaves out the runs of a pop that no client has had. Disk format 8 named those by their times, and it gives the last such.
func withoutUndone(notes []record.Note) (_ []record.Note, last int64) {
	if !slices.ContainsFunc(notes, func(n record.Note) bool { return n.Fact == record.Undone }) {
		return notes, 0
	}
	for _, n := range notes {
		if n.Fact == record.Undone && !n.OfPop {
			last = max(last, n.Time)
		}
	}
	return slices.DeleteFunc(slices.Clone(notes), func(n record.Note) bool { return isVoid(notes, &n, last) }), last
}

func isVoid(notes []record.Note, n *record.Note, undoneAt int64) bool {
	return n.Fact == record.Done && (undoneAt != 0 && n.Time <= undoneAt || len(triesGiven(notes, n)) == 0)
}

// undoAnswer needs no note of the run, which may be on its way or may have expired.
func (s *sequencer) undoAnswer(id []byte, try record.TryName) {
	if !isUndone(s.notes(id), try) {
		s.note(id, record.Note{Fact: record.Undone, Time: s.stamp, OfPop: true, Try: try})
	}
}

// repeatPop comes before the answer of a run goes to a repeat. It reports false if that is a try which may take nothing.
func (s *sequencer) repeatPop(id []byte, notes []record.Note, done *record.Note, steps []step) bool {
	served := slices.IndexFunc(done.Results, func(r record.Result) bool { return r.Status == record.Applied })
	if served < 0 || done.Try.None() {
		return true
	}
	w := collection.WaiterOf(&steps[served].op)
	if w == nil || w.Looks || !s.mayTake(w) {
		return w == nil
	}
	s.lines.leaveCall(w)
	given := triesGiven(notes, done)
	if slices.Contains(given, w.Name()) {
		return true
	}
	s.note(id, record.Note{Fact: record.Resent, Time: s.stamp, OfPop: true, Try: w.Name(), Of: done.Try})
	e := s.editHolds(&steps[served])
	for _, first := range given {
		for _, key := range e.index().Of(first) {
			row := e.row(key)
			_, hasOwn := holdOf(row, w.Name())
			if h, ok := holdOf(row, first); ok && h.Keeps && !hasOwn {
				e.rewrite(key, row, row.HeldAgain(first, w.Name(), s.write(steps[served].writer)))
			}
		}
	}
	e.close()
	return true
}

// lookedAt is the results of a try that may take nothing, and so must be made again.
func lookedAt(steps []step) (results []record.Result) {
	for i := range steps {
		result := record.Result{Status: record.Skipped, Existed: true, Old: (&collection.Found{Exists: true}).Append(nil)}
		if w := collection.WaiterOf(&steps[i].op); w != nil {
			result.Number = w.Since
		}
		results = append(results, result)
	}
	return results
}
