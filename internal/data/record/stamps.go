package record

import (
	"slices"

	"atoll/internal/data/frontier"
)

// Stamps are the times of a key's latest writes, as a late write must respect them.
type Stamps struct {
	Set int64 // of a Set or Del
	Any int64 // of those, or an increment
}

// StampsOf is the Stamps of one write.
func StampsOf(kind Kind, stamp int64) Stamps {
	if kind.Counts() {
		return Stamps{Any: stamp}
	}
	return Stamps{stamp, stamp}
}

// Against is the latest write that a write of this kind must not come after, if it
// is the earlier one. Increments add up in any order.
func (s Stamps) Against(kind Kind) int64 {
	if kind.Counts() {
		return s.Set
	}
	return s.Any
}

// Max is the later of each stamp.
func (s Stamps) Max(t Stamps) Stamps { return Stamps{max(s.Set, t.Set), max(s.Any, t.Any)} }

// Stamps leaves out the writes that skip holds.
func (s State) Stamps(skip frontier.Frontier) (stamps Stamps) {
	for i := range s.siblings {
		w := &s.siblings[i]
		if skip == nil || !skip.Has(w.Dot) {
			stamps.Any = max(stamps.Any, w.Stamp)
		}
		if !w.base.isStock() && (skip == nil || !skip.Has(w.base.dot)) {
			stamps.Set = max(stamps.Set, w.base.stamp)
		}
	}
	return stamps
}

// StampsOfSession is Stamps for the writes that a session may have made through any node but one.
// Only a plain value says who has set it, so all other writes count.
func (s State) StampsOfSession(session uint64, but Writer, skip frontier.Frontier) Stamps {
	return s.only(func(a *Sibling) bool {
		if !a.isBase() || a.base.kind != TypeString {
			return !a.base.isStock()
		}
		return a.Writer != but && a.base.author.is(AuthorOf(session, a.Writer))
	}).Stamps(skip)
}

// Overwrite gives the key's last write, if that is a Set or Del, or has made a collection.
func (s State) Overwrite() (Write, bool) {
	v := s.view()
	last := v.winner.Write
	if !v.underHead {
		return last, !s.IsZero() && last.Dot == v.winner.base.dot
	}
	head := s.Head()
	last.Writer = head.topBy.node
	showsEarlier := func(l headLife) bool {
		return l.shows && slices.ContainsFunc(l.births, func(birth rank) bool { return birth.stamp < last.Stamp })
	}
	return last, !slices.ContainsFunc(head.lives, showsEarlier)
}
