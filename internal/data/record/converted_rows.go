package record

import (
	"math"
	"slices"

	"atoll/internal/data/frontier"
)

// A cell from a disk format before 8 names no life. Its head named the records whose rows counted, so a life adopts it by its dot.
// One that no life adopts, and that was not deleted, is a conflict.

// oldRemovals are what the deletes of such heads have left.
type oldRemovals struct {
	deleted frontier.Frontier // the records whose rows are gone, and the births of the hashes whose edits are beaten
	at      int64             // one that could not name a set's members beats those from before this
}

func (o oldRemovals) join(other oldRemovals) oldRemovals {
	return oldRemovals{o.deleted.Union(other.deleted), max(o.at, other.at)}
}

func (o oldRemovals) isZero() bool { return len(o.deleted) == 0 && o.at == 0 }

func (d Digest) withOldRemovals(o oldRemovals) Digest {
	if o.isZero() {
		return d
	}
	return d.With(o.deleted.Len()).With(uint64(o.at))
}

// isOld is for a cell that its head has seen.
func (s *Sibling) isOld() bool { return s.in == membership{} }

// isShelved is for such a cell; see convertShelf.
func (s *Sibling) isShelved() bool { return s.node != nil && s.saw != nil }

// oldDot is the record that wrote the value of such a cell.
func (s *Sibling) oldDot() frontier.Dot {
	if s.isShelved() {
		return s.seen()[0]
	}
	return s.Dot
}

// isPlaceholder reports whether l only stands for rows that had expired; see birthBefore.
func (l *headLife) isPlaceholder() bool { return l.births[0].stamp == 0 && l.passed == 1 }

// placeOfOld is placeOf for such a cell. It cannot tell under which of a life's births the cell was written, and takes one that stands.
func (h *Head) placeOfOld(a *Sibling) (found *headLife, birth rank) {
	for i := range h.lives {
		if l := &h.lives[i]; l.adopts.Has(a.oldDot()) && (found == nil || !l.isPlaceholder()) {
			found = l
		}
	}
	if found == nil {
		return nil, rank{}
	}
	worth := func(b rank) uint64 {
		removes := func(r removal) bool { return r.lives.Has(b.dot) && r.held.Has(a.oldDot()) }
		return flag(found.adopts.Has(b.dot), 4) | flag(slices.ContainsFunc(h.removals, removes), 2) | flag(!h.beats(found, b), 1)
	}
	birth = found.births[0]
	for _, b := range found.births[1:] {
		if worth(b) > worth(birth) {
			birth = b
		}
	}
	return found, birth
}

// fateOfOld is fateOf for such a cell. A shelf is done with once it need not wait; see Unshelved.
func (h *Head) fateOfOld(a *Sibling) fate {
	f := h.fateOfOldWrite(a)
	if a.isShelved() && f != dormant {
		return dropped
	}
	return f
}

func (h *Head) fateOfOldWrite(a *Sibling) fate {
	if h.before.deleted.Has(a.oldDot()) {
		return removed
	}
	l, birth := h.placeOfOld(a)
	if l == nil {
		return beaten
	}
	// The members of every type ranked against another type by their collection's birth.
	placed := Sibling{Write: Write{Dot: a.oldDot()}, in: membership{birth.dot, l.pinned}}
	if birth.max(rank{stamp: l.pinned}).compare(h.rivalTop(l.kind)) > 0 && (a.Stamp >= h.before.at || !l.kind.isSet()) {
		placed.Stamp = math.MaxInt64
	}
	return h.fateIn(l, birth, &placed)
}

// Unshelved gives the ops that make conflicts of the writes on a shelf, if their collection has come back or has lost.
func (h *Head) Unshelved(row State) (ops []Op) {
	for _, a := range row.siblings {
		if a.role() != isString || !a.isShelved() {
			continue
		}
		if f := h.fateOfOldWrite(&a); f == rival || f == beaten || f == overrun {
			a = a.Clone()
			key, shelf := []byte(*a.node), a.rank()
			a.Dot, a.node = a.oldDot(), nil
			ops = append(ops, RescueOp(key, a.losing(shelf, adopted)))
		}
	}
	return ops
}

// joinAdopted follows a join. Lives that have adopted the same members are one, and one
// that has gone on while it expired elsewhere gets back what was written to it there.
func (f *facts) joinAdopted() {
	for _, l := range slices.Clone(f.lives) {
		if len(l.adopts) == 0 || l.isPlaceholder() {
			continue
		}
		own := f.adoptedSinceBirth(&l)
		shares := func(other *headLife) bool {
			return other.kind == l.kind && !other.isPlaceholder() && len(f.adoptedSinceBirth(other).Intersect(own)) > 0
		}
		var births []frontier.Dot
		for i := range f.lives {
			if other := &f.lives[i]; shares(other) {
				births = append(births, other.births[0].dot)
			} else if l.shows && other.isPlaceholder() && len(other.adopts.Intersect(own)) > 0 {
				back := other.adopts.Minus(f.expiredBefore(&l))
				kept := f.lifeOf(l.births[0].dot)
				kept.adopts, kept.records = kept.adopts.Union(back), kept.records.Union(back)
			}
		}
		if len(births) > 1 {
			f.add(*f.lifeOf(l.births[0].dot), func(other *headLife) bool { return slices.Contains(births, other.births[0].dot) })
		}
	}
}

// expiredBefore is the records of the collections that had ended, or been emptied, when l began.
func (f *facts) expiredBefore(l *headLife) (records frontier.Frontier) {
	for _, b := range l.births {
		if earlier := f.lifeOf(birthBefore(b.dot, expiredBefore)); earlier != nil {
			records = records.Union(earlier.records)
		}
	}
	return records
}

func (f *facts) adoptedSinceBirth(l *headLife) frontier.Frontier {
	return l.adopts.Minus(f.expiredBefore(l))
}

// dropAdopted comes before the lives with some births are dropped, so that their cells are no conflicts.
func (f *facts) dropAdopted(births frontier.Frontier) {
	var gone, kept frontier.Frontier
	for i := range f.lives {
		if l := &f.lives[i]; births.Has(l.births[0].dot) {
			gone = gone.Union(l.adopts)
		} else {
			kept = kept.Union(l.adopts)
		}
	}
	f.before.deleted = f.before.deleted.Union(gone.Minus(kept))
}

// adoptsAnew reports whether l has cells that an earlier head had seen, and had not given to the same life.
func (l *headLife) adoptsAnew(earlier *Head, was *headLife) bool {
	news := l.adopts
	if len(news) > 0 && was != nil {
		news = news.Minus(was.adopts)
	}
	return len(news) > 0 && len(news.Intersect(earlier.past)) > 0
}
