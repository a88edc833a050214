package record

import (
	"fmt"
	"slices"

	"atoll/internal/data/frontier"
)

// Which conflicts a key has never depends on a value that is too long to be a number.
// So a long history can be judged from its outlines, and only the values that are wanted fetched.

// outlineBytes is more than any number takes.
const outlineBytes = 32

// Outline is a copy of s without its value if that is long, and the length of what it leaves out.
func (s Sibling) Outline() (_ Sibling, omitted int) {
	if omitted = s.Omits(); omitted > 0 {
		s.base.value = nil
	}
	return s.Clone(), omitted
}

// Omits is the length of the value that the outline of s leaves out, or 0.
func (s *Sibling) Omits() int {
	if len(s.base.value) > outlineBytes {
		return len(s.base.value)
	}
	return 0
}

// Version is that of the conflict that s alone would be.
func (s *Sibling) Version() string { return s.version() }

// IsCounter reports whether s has any increment.
func (s *Sibling) IsCounter() bool { return len(s.tallies) > 0 }

// Base names the SET or DEL under s. Entries of different bases never affect each other.
func (s *Sibling) Base() frontier.Dot { return s.base.dot }

// Size is about what s takes in a message.
func (s State) Size() int {
	size := 16 * len(s.context())
	for i := range s.siblings {
		size += 48 + s.siblings[i].Size()
	}
	return size
}

// Involves reports whether f has s, or the write that s lost to.
func (s *Sibling) Involves(f frontier.Frontier) bool { return f.Has(s.Dot) || f.Has(s.loss.dot) }

// LosersOf is Conflicts for some bases, all of whose entries archived must have. It copies no value.
func (s State) LosersOf(archived []Sibling, wanted func(base frontier.Dot) bool) []Sibling {
	return slices.DeleteFunc(s.losers(archived), func(g Sibling) bool { return !wanted(g.base.dot) })
}

// Conflict is a loser as an app sees it.
func (s *Sibling) Conflict() Conflict { return s.conflict() }

// HistoryBase is the base of the only entries of its key's history that op needs, if it needs any.
func (op Op) HistoryBase() (base frontier.Dot, needs bool) {
	switch {
	case op.Kind == Adopt && op.Delta != fromStore:
		loser, _ := op.loser(frontier.Dot{})
		return loser.base.dot, true
	case op.Kind == Dismiss, op.Kind == Restore && !op.Replaces():
		_, _ = fmt.Sscanf(string(op.Match), "%x-%x-%x", new(int64), &base.Origin, &base.Seq) // nonsense matches no entry
		return base, true
	}
	return base, false
}
