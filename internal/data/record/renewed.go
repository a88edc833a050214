package record

import (
	"slices"

	"atoll/internal/data/frontier"
)

// A host drops lives without a node that was written off. If that node had renewed one, its cells go to the history.

func (f *facts) hasRemovalOf(birth frontier.Dot) bool {
	return anyOf(f.removals, func(r *removal) bool { return r.lives.Has(birth) })
}

// RetimedCells lists the cells of a row that a change of deadline keeps in being. next must have wiped them, with no write of an app.
func (h *Head) RetimedCells(row State) (cells []Sibling) {
	for i := range row.siblings {
		if a := &row.siblings[i]; a.role() == isString && a.exists() && !a.in.bare && !row.isHeld(a) && h.retimedLife(a) != nil {
			cells = append(cells, a.Clone())
		}
	}
	return cells
}

// retimedLife gives the life of a cell, if that has had a change of deadline, and nothing has ended or removed it.
func (h *Head) retimedLife(a *Sibling) *headLife {
	l, birth := h.placeOf(a)
	isChange := func(t timer) bool { return t.isSigned() }
	if l == nil || !l.runs() || !slices.ContainsFunc(l.timers, isChange) || h.hasRemovalOf(birth.dot) || h.rankOf(l, birth, a).compare(h.rivalTop(l.kind)) <= 0 {
		return nil
	}
	return l
}

// LostToDrop gives such a cell as a conflict, if only the drop of its life can have wiped it. h must have all that the wiping host's head had.
// missed is the records of the floor that the cell's holder lacked. If any of them wrote the life, that was not dropped.
func (h *Head) LostToDrop(a Sibling, missed frontier.Frontier) (_ Sibling, ok bool) {
	l := h.retimedLife(&a)
	return a.lapsed(a.rank(), a.in.birth), l != nil && len(l.records.Intersect(missed)) == 0
}

// Wipes reports whether s, a row's, says that some writes are gone, and has no write of an app in their place.
func (s State) Wipes() bool { return !s.IsZero() && !s.hasCell() }

// ReplacedBy is s with only the writes that next has replaced.
func (s State) ReplacedBy(next State) State {
	return s.only(func(a *Sibling) bool { return a.hold != nil || next.hasReplaced(a.Dot) })
}
