package record

import (
	"slices"

	"atoll/internal/data/frontier"
)

// A SET over a collection is a removal and a string. If a pin voids the string, the removal must go with it, or the write would
// take half its effect. So the cells that a SET has taken stay in their rows until their life is dropped, as expired ones do.

// isVoid reports whether a removal is part of a SET in doubt that has been overruled. It stands if any string since does.
func (h *Head) isVoid(r *removal) bool {
	return r.forSet && h.tops[TypeString].stamp < r.by.stamp && anyOf(h.pins, func(p *pin) bool { return p.voids(r.by) })
}

// voidsAnew reports whether h voids a removal of a birth that an earlier head has applied.
func (h *Head) voidsAnew(earlier *Head, birth frontier.Dot) bool {
	return len(h.pins) > 0 && anyOf(earlier.removals, func(r *removal) bool { return r.lives.Has(birth) && h.isVoid(r) && !earlier.isVoid(r) })
}

// mayGiveBack reports whether only SETs have removed a cell.
func (h *Head) mayGiveBack(a *Sibling) (may bool) {
	if !a.exists() || !slices.ContainsFunc(h.removals, func(r removal) bool { return r.forSet }) {
		return false
	}
	l, birth := h.placeOf(a)
	for i := 0; l != nil && i < len(h.removals); i++ {
		if r := &h.removals[i]; h.takes(r, a, birth, h.rankOf(l, birth, a)) {
			if may = r.forSet; !may {
				break
			}
		}
	}
	return may
}
