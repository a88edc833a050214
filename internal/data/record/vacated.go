package record

import "slices"

// A split can keep some rows of a collection from its host. If an app removes the last member in reach, the key must not
// exist there, and yet the members that are away must show after the heal. So that head is vacated: it is empty until a host
// finds a member under it, and then counts as if it had never been. See journal/bugs/emptied-collection-existed-in-a-split.md.

func (a *Sibling) vacated() bool {
	return a.base.empty && MayBeHead(a.base.value) && a.base.value[len(headMark)]&isVacated != 0 && !a.life.did(ended)
}

// Vacated reports whether any write of s has emptied a collection without knowing all its members.
func (s State) Vacated() bool {
	return slices.ContainsFunc(s.siblings, func(a Sibling) bool { return a.vacated() })
}

// VacatedHasLost reports whether such a write has lost to another head. Its members that were away are then conflicts.
func (s State) VacatedHasLost() bool {
	return s.Forked() && s.Vacated() && len(s.Unvacated().lostHeads()) > len(s.lostHeads())
}

// Vacate marks the empty head that WithRows has just made.
func (s State) Vacate() { s.siblings[0].base.value[len(headMark)] |= isVacated }

// Unvacated is s as if those writes had left members. It is only to judge by, and to make the next write from.
func (s State) Unvacated() State {
	s = s.Clone()
	for i := range s.siblings {
		if a := &s.siblings[i]; a.vacated() {
			a.base.empty, a.base.value[len(headMark)] = false, a.base.value[len(headMark)]&^isVacated
		}
	}
	return s
}
