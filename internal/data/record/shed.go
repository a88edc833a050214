package record

import (
	"slices"

	"atoll/internal/data/frontier"
)

// A merge's loser stays in its key's state until a write archives it. For keys that nobody writes again, a host's chore does that.
// It leaves the winners as they are, so it changes no value, version, deadline or list of conflicts.

// shedding is the Delta of such a Tidy.
const shedding = 1

// ShedOp returns the Op that moves the losers of a string or a row to its history.
func ShedOp(key []byte) Op { return Op{Kind: Tidy, Key: key, Delta: shedding} }

// Sheds reports whether op is from ShedOp.
func (op *Op) Sheds() bool { return op.Kind == Tidy && op.Delta == shedding }

// leastHusked is the value whose removal saves more than its husk and its entry in the history's index take.
const leastHusked = 80

// Spare is some losers that a chore may archive.
type Spare struct {
	Losers []Sibling
	// husks says that they must keep their places. A write that has not seen them can give their key a version that lists them, and that must not fall.
	husks bool
}

// Spare gives those of a string. They go whole once every node has been heard with all its cells, unless an end may yet list them,
// or the version of a write that sees nothing. gone may be nil.
func (s State) Spare(gone Gone) Spare { return s.spare(gone, leastHusked) }

func (s State) spare(gone Gone, leastHusked int) Spare {
	losers := s.looseLosers()
	if len(losers) == 0 {
		return Spare{}
	}
	switch v := s.view(); {
	case !v.hasPlainVersion() || !v.winner.base.mayBePlain():
		return Spare{}
	case gone != nil && v.due() == 0 && !slices.ContainsFunc(s.siblings, func(a Sibling) bool { return !gone(nil, a.Dot) }) &&
		!slices.ContainsFunc(losers, func(a Sibling) bool { return !a.isOutdatedBy(&v.winner.base) }):
		return Spare{Losers: losers}
	}
	return Spare{slices.DeleteFunc(losers, func(a Sibling) bool { return len(a.base.value) < leastHusked || !a.base.isText() }), true}
}

// looseLosers is Losing, or none if an end, a write in doubt or a loser's change of deadline has a part in s.
func (s State) looseLosers() []Sibling {
	if !s.Forked() || slices.ContainsFunc(s.siblings, Sibling.isEntangled) {
		return nil
	}
	losers := s.Losing()
	if slices.ContainsFunc(s.siblings, func(a Sibling) bool { return among(losers)(a.Dot) && !a.isPlain() }) {
		return nil
	}
	return losers
}

func (s Sibling) isEntangled() bool {
	l := s.life.orNone()
	return s.isOpaque() || s.base.isStock() || s.saw != nil || s.followsDoubt() || l.isMarked() && !l.isArchived() || len(l.pins) > 0 || l.earlier != ""
}

// Spare is State.Spare for a row. A member's loser shows once a DEL takes only its winner. So all the cells
// must be of one life, and every node must have been heard with all of them, or have been told of none.
func (h *Head) Spare(t Type, row State, gone Gone) Spare {
	if !row.Forked() || t == TypeStream || gone == nil || h.Hides(t, row) || h.Lacks(row) {
		return Spare{}
	}
	writes := slices.Collect(row.Writes)
	for _, a := range row.siblings {
		if !a.exists() || a.isOld() || a.in != row.siblings[0].in || !gone(writes, a.Dot) {
			return Spare{}
		}
	}
	return Spare{Losers: row.looseLosers()}
}

// Shed is the record at dot that archives them. It shares no memory with s.
func (s State) Shed(spare Spare, dot frontier.Dot) State {
	left := slices.Clone(s.without(spare.Losers).siblings)
	for _, a := range s.siblings {
		if spare.husks && among(spare.Losers)(a.Dot) {
			left = append(left, a.marked(archived, dot))
		}
	}
	return s.with(dot, left...)
}
