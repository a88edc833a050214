package store

import (
	"cmp"
	"sync/atomic"

	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// absences is the join of the notes that hosts have written of the nodes that are away.
type absences struct {
	noted atomic.Pointer[record.Absences] // nil for none
}

func (a *absences) get() *record.Absences { return cmp.Or(a.noted.Load(), record.NoAbsences) }

func (a *absences) add(note *record.Sibling) {
	r := wire.NewReader(note.Held())
	if more := record.ReadAbsences(r); r.Done() == nil {
		a.noted.Store(a.get().Join(more))
	}
}

func (a *absences) export(x *export) {
	if noted := a.noted.Load(); noted != nil {
		x.addNote(record.OfAbsences, unlogged(noted.Append(nil)))
	}
}

// Absences takes no lock.
func (s *Store) Absences() *record.Absences { return s.history.absences.get() }
