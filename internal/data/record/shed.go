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

// Spare lists the losers of a string that nothing rests on. It gives none if an end or a write in doubt has a part in s.
func (s State) Spare() []Sibling {
	if !s.Forked() || slices.ContainsFunc(s.siblings, Sibling.isEntangled) {
		return nil
	}
	v := s.view()
	losers, standing := v.losing(), v.standing()
	for i := range s.siblings {
		// A loser's change of deadline says whether its increments in other islands have expired.
		if a := &s.siblings[i]; among(losers)(a.Dot) && (!a.isPlain() || !a.lostTo(standing)) {
			return nil
		}
	}
	return losers
}

func (s Sibling) isEntangled() bool {
	l := s.life.orNone()
	return s.isOpaque() || s.base.isStock() || s.saw != nil || s.followsDoubt() || l.isMarked() || len(l.pins) > 0 || l.earlier != ""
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
	return row.Spare()
}

// Shed is the record at dot that takes some of those out of s. It shares no memory with s.
func (s State) Shed(losers []Sibling, dot frontier.Dot) State {
	return s.with(dot, s.without(losers).siblings...)
}
