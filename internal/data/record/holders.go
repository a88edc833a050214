package record

import (
	"slices"

	"atoll/internal/data/frontier"
)

// Holders says who may yet bring back a life that shows nothing. The zero value says that anyone may.
// What it lets go stays so, however old it is.
type Holders struct {
	Here frontier.Frontier // each node of the island held this when the host had all its writes
	Away []Absentee
}

// An Absentee stands for one or more absent nodes.
type Absentee struct {
	Untold frontier.Frontier // it has none of these
	Heard  frontier.Frontier // it held these when the host had all its writes
}

// A Hold is why a life must stay.
type Hold uint8

// The holds.
const (
	NotHeld  Hold = iota
	HeldHere      // until a roll call has been round the island
	HeldAway      // until there is news of an absent node
)

// Hold judges a life by the writes that began it, and the record that has said that it shows nothing.
// A node lets it go if it has been heard with that notice, or was never told of a birth.
func (h *Holders) Hold(births frontier.Frontier, notice frontier.Dot) Hold {
	return h.hold(notice, func(untold frontier.Frontier) bool { return untold.Covers(births) })
}

// HoldOfString is Hold for the arguments of a Gone.
func (h *Holders) HoldOfString(births []frontier.Dot, notice frontier.Dot) Hold {
	return h.hold(notice, func(untold frontier.Frontier) bool {
		return len(births) > 0 && !slices.ContainsFunc(births, func(d frontier.Dot) bool { return !untold.Has(d) })
	})
}

// Gone is a Gone that goes by h.
func (h *Holders) Gone(births []frontier.Dot, notice frontier.Dot) bool {
	return h.HoldOfString(births, notice) == NotHeld
}

func (h *Holders) hold(notice frontier.Dot, hasBirths func(untold frontier.Frontier) bool) Hold {
	if !h.Here.Has(notice) {
		return HeldHere
	}
	for _, away := range h.Away {
		if !away.Heard.Has(notice) && !hasBirths(away.Untold) {
			return HeldAway
		}
	}
	return NotHeld
}

// Add takes in an absent node, unless another says the same.
func (h *Holders) Add(away Absentee) {
	if !slices.ContainsFunc(h.Away, away.Equal) {
		h.Away = append(h.Away, away)
	}
}

// Equal reports whether a and b hold the same lives.
func (a Absentee) Equal(b Absentee) bool {
	return slices.Equal(a.Untold, b.Untold) && slices.Equal(a.Heard, b.Heard)
}

// MayBeIdle is false if h has only lives that show.
func (h *Head) MayBeIdle() bool {
	return len(h.removals) > 0 || anyOf(h.lives, func(l *headLife) bool { return !l.shows })
}

// Terms changes whenever the fate of a birth's hidden cells may.
func (h *Head) Terms(birth frontier.Dot) Digest {
	l := h.lifeOf(birth)
	if l == nil {
		return 0
	}
	return h.terms(l, *l.birth(birth)).With(flag(l.runs(), 1) | flag(l.lapsed(), 2))
}

// HasNewCell reports whether s has a value or a removal that an earlier state lacks. No chore makes one.
func (s State) HasNewCell(earlier State) bool {
	return anyOf(s.siblings, func(a *Sibling) bool { return !a.isOpaque() && !earlier.HasSibling(a.Dot) })
}
