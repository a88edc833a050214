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

// huskBytes is about what is left of a string's loser.
const huskBytes = 20

// Spare lists the losers of a string whose values are worth archiving. The mark that each gets must not show in the version.
func (s State) Spare() []Sibling { return s.spareOver(huskBytes) }

func (s State) spareOver(size int) []Sibling {
	losers := slices.DeleteFunc(s.looseLosers(), func(a Sibling) bool { return len(a.base.value) <= size || !a.base.isText() })
	if len(losers) == 0 {
		return nil
	} else if v := s.view(); !v.hasPlainVersion() || !v.winner.base.mayBePlain() {
		return nil
	}
	return losers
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
func (h *Head) Spare(t Type, row State, gone Gone) []Sibling {
	if !row.Forked() || t == TypeStream || gone == nil || h.Hides(t, row) || h.Lacks(row) {
		return nil
	}
	writes := slices.Collect(row.Writes)
	for _, a := range row.siblings {
		if !a.exists() || a.isOld() || a.in != row.siblings[0].in || !gone(writes, a.Dot) {
			return nil
		}
	}
	return row.looseLosers()
}

// Shed is the record at dot that archives some spare losers of a key. It shares no memory with s.
// A string's stay as husks, since another island's version may list them, and must not fall.
func (s State) Shed(key []byte, losers []Sibling, dot frontier.Dot) State {
	left := slices.Clone(s.without(losers).siblings)
	for _, a := range s.siblings {
		if among(losers)(a.Dot) && !IsRow(key) {
			left = append(left, a.marked(archived, dot))
		}
	}
	return s.with(dot, left...)
}
