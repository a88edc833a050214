package record

import (
	"slices"

	"atoll/internal/data/frontier"
)

// A Change is what a head does to the rows that an earlier one has judged. Only a merge leads to the last two, which take time for each member.
type Change uint8

// The changes.
const (
	Same    Change = iota
	Hidden         // the same rows show, but those that do not may have other verdicts
	AllGone        // none shows any more
	Shrunk         // some that showed may have changed
	Rejudge        // and some that did not may show
)

// Since compares h with an earlier head, under which the rows that showed had some births.
func (h *Head) Since(earlier *Head, births []frontier.Dot) Change {
	for i := range h.lives {
		if l := &h.lives[i]; l.mayShow && slices.ContainsFunc(l.births, func(b rank) bool { return h.revives(earlier, l, b) }) {
			return Rejudge
		}
	}
	if h.tombTerms() != earlier.tombTerms() && h.Candidates() > 0 {
		return Rejudge
	}
	gone, changed := 0, false
	for _, birth := range births {
		l, was := h.lifeOf(birth), earlier.lifeOf(birth)
		switch {
		case l == nil && !h.past.Has(birth): // its rows are ahead of the head
		case h.hasMovedCells(was, birth):
			changed = true
		case l == nil || !l.mayShow:
			gone++
		default:
			changed = changed || h.terms(l, *l.birth(birth)) != earlier.terms(was, *l.birth(birth))
		}
	}
	switch {
	case gone > 0 && gone == len(births):
		return AllGone
	case gone > 0 || changed:
		return Shrunk
	case h.allTerms() != earlier.allTerms():
		return Hidden
	}
	return Same
}

// TakesEnded reports whether h has a new removal of a life that had ended under an earlier head. Only a merge brings one.
func (h *Head) TakesEnded(earlier *Head) bool {
	return slices.ContainsFunc(h.removals, func(r removal) bool {
		return !earlier.past.Has(r.dot) && slices.ContainsFunc(earlier.lives, func(l headLife) bool {
			return !l.runs() && slices.ContainsFunc(l.births, func(b rank) bool { return r.lives.Has(b.dot) })
		})
	})
}

// revives reports whether h may show cells of a birth that an earlier head has hidden.
func (h *Head) revives(earlier *Head, l *headLife, birth rank) bool {
	was := earlier.lifeOf(birth.dot)
	known := was != nil || earlier.past.Has(birth.dot) // the past of a written-off node's head may have lost the floor's records
	return known && (was == nil || !was.mayShow || earlier.beats(was, birth) && !h.beats(l, birth) || h.voidsAnew(earlier, birth.dot)) ||
		l.adoptsAnew(earlier, was)
}

// beats reports whether some cells of a birth may be beaten.
func (h *Head) beats(l *headLife, birth rank) bool {
	return birth.compare(h.rivalTop(l.kind)) <= 0 || l.kind == TypeHash && h.isDeleted(l, birth.dot, l.pinned)
}

// terms stands for all that the fates of a birth's cells depend on, while its life runs. It is 0 for most, and if l is nil.
func (h *Head) terms(l *headLife, birth rank) (d Digest) {
	if l == nil {
		return 0
	}
	if len(l.adopts) > 0 {
		d = d.withOldFacts(h.before)
	}
	if top := h.rivalTop(l.kind); birth.compare(top) <= 0 {
		d = d.With(uint64(top.stamp)).With(top.dot.Seq)
	}
	if l.kind == TypeHash && h.isDeleted(l, birth.dot, l.pinned) {
		d = d.With(1)
	}
	for i := range h.removals {
		if r := &h.removals[i]; r.lives.Has(birth.dot) {
			d = d.With(uint64(r.dot.Origin)).With(r.dot.Seq).With(flag(h.pins.cover(r.by), 1) | flag(h.isVoid(r), 2)).With(uint64(r.again))
		}
	}
	return d
}

// allTerms stands for all that any cell's fate depends on.
func (h *Head) allTerms() (d Digest) {
	d = d.withOldFacts(h.before)
	for i := range h.lives {
		l := &h.lives[i]
		for _, b := range l.births {
			d += h.terms(l, b).With(uint64(b.dot.Origin)).With(b.dot.Seq).With(flag(l.runs(), 1) | flag(l.lapsed(), 2))
		}
	}
	return d
}
