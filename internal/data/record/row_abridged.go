package record

import "slices"

// The entry of a write to a row must name the expired cells that stay beside it, or the join would drop them. But it leaves out
// their large values, which could be too many for one batch. The join takes the copy of a cell that has its value.
// So only a node that lacks an earlier record has a bare cell, and there it counts as one that has yet to come.

// smallCell is the most that a value may have, for an entry to repeat it. A number has less.
const smallCell = 128

// mayBeBare reports whether any copy of a cell may be without its value.
func (s *Sibling) mayBeBare() bool {
	return s.isMember() && (s.in.bare || len(s.base.value) > smallCell && len(s.tallies) == 0)
}

// Abridged is a row for an entry of the log.
func (h *Head) Abridged(row State) State {
	return row.abridged(func(a *Sibling) bool { return h.fateOf(a) == dormant || h.fateOf(a) == overrun })
}

func (s State) abridged(leaves func(*Sibling) bool) State {
	isLeftOut := func(a *Sibling) bool { return a.mayBeBare() && leaves(a) }
	if !anyOf(s.siblings, isLeftOut) {
		return s
	}
	s.siblings = slices.Clone(s.siblings)
	for i := range s.siblings {
		if a := &s.siblings[i]; isLeftOut(a) {
			a.base.value, a.in.bare = nil, true
		}
	}
	return s
}

// hasValueOf reports whether s has the value that a bare cell lacks.
func (s State) hasValueOf(bare *Sibling) bool {
	return anyOf(s.siblings, func(a *Sibling) bool { return a.Dot == bare.Dot && !a.in.bare })
}

// hasBare reports whether a loser is a bare cell of s. Only a node that has its value can list it.
func (s State) hasBare(loser Sibling) bool {
	return anyOf(s.siblings, func(a *Sibling) bool { return a.Dot == loser.Dot && a.in.bare })
}
