package record

import (
	"bytes"
	"slices"

	"atoll/internal/data/frontier"
)

// A fate is what a head makes of one sibling of a row.
type fate uint8

const (
	rival   fate = iota // it is a tomb, or a cell that shows unless another rival beats it
	dormant             // its life has ended, and a renewal may bring it back
	overrun             // the same, but it is a conflict meanwhile
	onHold              // it waits for a receipt or a release, and is no conflict meanwhile. Only fateInRow gives this
	setOver             // by a SET that had it, and that a pin may yet void. Only fateInRow gives this
	beaten              // for good, by another type or a hash's DEL. It is a conflict
	removed             // for good, by a DEL that had it
	dropped             // with its life
	spent               // it is a husk
)

func (f fate) isDone() bool { return f >= beaten && f != spent }

// placeOf finds the life of a cell, which is nil if that has been dropped.
func (h *Head) placeOf(a *Sibling) (*headLife, rank) {
	if a.isOld() {
		return h.placeOfOld(a)
	}
	if l := h.lifeOf(a.in.birth); l != nil {
		return l, *l.birth(a.in.birth)
	}
	return nil, rank{}
}

// rankOf is that of a cell against other types. A hash is of no use in part, so its cells go by the birth of their life.
// No other cell ranks below its birth either, though a fast clock or a floor can have stamped that later. So a head can tell which lives may have losers.
func (h *Head) rankOf(l *headLife, birth rank, a *Sibling) rank {
	switch {
	case l.kind == TypeHash:
		return h.pinnedRank(l.kind, birth, a.in.pinned)
	case a.isOld():
		return a.rank()
	}
	return a.rank().max(birth)
}

func (h *Head) takes(r *removal, a *Sibling, birth, own rank) bool {
	return r.lives.Has(birth.dot) && r.held.Has(a.Dot) && own.compare(r.under) >= 0 && !h.isVoid(r)
}

// A bare cell can neither show nor be listed, so it waits for its value.
func (h *Head) fateOf(a *Sibling) fate {
	if f := h.fateOfWhole(a); !a.in.bare || f >= removed {
		return f
	}
	return dormant
}

// fateInRow is fateOf, with regard to what must stay in the row.
func (h *Head) fateInRow(row State, a *Sibling) fate {
	f := h.fateOf(a)
	if (f == rival || f == beaten) && row.isHeld(a) {
		return onHold
	} else if f == removed && h.mayGiveBack(a) {
		return setOver
	}
	return f
}

// A write that is ahead of the head is a rival: the head that follows it will have it.
func (h *Head) fateOfWhole(a *Sibling) fate {
	if a.role() != isString {
		return spent
	} else if !h.past.Has(a.Dot) {
		return rival
	} else if !a.exists() {
		return h.fateOfTomb(a)
	} else if a.isOld() {
		return h.fateOfOld(a)
	}
	l, birth := h.placeOf(a)
	if l == nil {
		return dropped
	}
	return h.fateIn(l, birth, h.rankOf(l, birth, a), a)
}

// fateIn is that of a cell of a life, whose rank is own.
func (h *Head) fateIn(l *headLife, birth, own rank, a *Sibling) fate {
	for i := range h.removals {
		if h.takes(&h.removals[i], a, birth, own) {
			return removed
		}
	}
	switch {
	case l.keepsLosers() && (l.kind == TypeHash && !h.stands(l, birth, a.in.pinned) || l.kind != TypeHash && own.compare(h.rivalTop(l.kind)) <= 0):
		return beaten
	case l.lapsed():
		return overrun
	case l.runs() && !l.mayShow && h.isTaken(l): // a chore has written it, and no app's cell is left
		return removed
	case !l.mayShow:
		return dormant
	}
	return rival
}

func (h *Head) having(row State, f fate) State {
	return row.only(func(a *Sibling) bool { return h.fateOf(a) == f })
}

// Shown is a row with only its rivals, and so is read as a string is. Nor does it have
// a loser that says the same as its winner, unless the row is a field. For a stream's, see stream_rows.go.
func (h *Head) Shown(t Type, row State) State {
	return needed(t, h.recounted(h.woken(h.having(row, rival))))
}

func needed(t Type, rivals State) State {
	if t == TypeHash {
		return rivals
	}
	return rivals.withoutHeld().withoutNeedless(t)
}

func (s State) withoutEquals() State {
	if !s.Forked() {
		return s
	}
	winner := s.winner()
	value, exists := winner.value(nil)
	return s.only(func(a *Sibling) bool {
		return a.base.compare(&winner.base) == 0 || len(a.tallies) > 0 || a.base.exists != exists || !bytes.Equal(a.base.value, value)
	})
}

// recounted has increments count from nothing, if they followed a doubt and the write in doubt has removed what they were added to.
func (h *Head) recounted(rivals State) State {
	if len(h.pins) == 0 {
		return rivals
	}
	rivals.siblings = slices.Clone(rivals.siblings)
	for i := range rivals.siblings {
		a := &rivals.siblings[i]
		for j := range h.removals {
			if r := &h.removals[j]; r.form != empties && !r.forSet && r.lives.Has(a.in.birth) && h.pins.cover(r.by) && a.floorFor(0) > r.by.stamp && a.restsWithin(r.held) {
				*a = a.countedSince(r.by.stamp)
			}
		}
	}
	return rivals
}

// Lacks reports whether a row has a write that h has yet to hear of.
func (h *Head) Lacks(row State) bool {
	return anyOf(row.siblings, func(a *Sibling) bool { return a.role() == isString && !h.past.Has(a.Dot) })
}

// Known is a row without the writes that h has yet to hear of.
func (h *Head) Known(row State) State {
	return row.only(func(a *Sibling) bool { return h.past.Has(a.Dot) })
}

// A Judgement is what a head makes of a row.
type Judgement struct {
	Value   []byte
	Shows   bool
	Lives   []frontier.Dot // the births of its rivals, even if a tomb beats them
	Held    []frontier.Dot // those of the cells that a release could show, or list
	Hides   bool           // it has other cells
	Done    bool           // some of which a Tidy would remove
	Waits   []frontier.Dot // the births of those that can come back
	Overrun []frontier.Dot // those of them that are conflicts meanwhile
}

// Judge appends the Lives to births. The Value may point into the row.
func (h *Head) Judge(t Type, row State, births []frontier.Dot) (v Judgement) {
	v.Value, v.Shows = h.Shown(t, row).Value(nil)
	v.Lives = births
	for i := range row.siblings {
		a := &row.siblings[i]
		switch f := h.fateInRow(row, a); {
		case f == onHold:
			v.Held = h.withBirth(v.Held, a)
		case f.isDone():
			v.Hides, v.Done = true, true
		case f == dormant, f == overrun, f == setOver:
			_, birth := h.placeOf(a)
			if v.Hides, v.Waits = true, append(v.Waits, birth.dot); f == overrun {
				v.Overrun = append(v.Overrun, birth.dot)
			}
		case f == rival && a.exists():
			if v.Lives = h.withBirth(v.Lives, a); !v.Shows && row.hasHold() {
				v.Held = h.withBirth(v.Held, a)
			}
		}
	}
	return v
}

// withBirth adds that of a cell to some, unless they have it.
func (h *Head) withBirth(births []frontier.Dot, a *Sibling) []frontier.Dot {
	birth := a.in.birth
	if a.isOld() {
		_, adopted := h.placeOf(a)
		birth = adopted.dot
	}
	if slices.Contains(births, birth) {
		return births
	}
	return append(births, birth)
}

// HasDeleted reports whether a row has only cells that can never show, and that are no conflicts.
func (h *Head) HasDeleted(row State) bool {
	return row.Written() && !anyOf(row.siblings, func(a *Sibling) bool { return h.fateOf(a) < removed })
}

// Lost lists the hidden writes of a row that belong in its history: those that are beaten
// or overrun, and those that were conflicts already when their life was deleted. A store keeps those that an end takes off this list.
func (h *Head) Lost(t Type, row State) (lost []Sibling) {
	if len(row.siblings) > 1 {
		lost = append(h.lostToRemovals(t, row, true), h.lostAmongOld(t, row)...)
	}
	isLost := func(a *Sibling) bool {
		f := h.fateInRow(row, a)
		return f == beaten || f == overrun
	}
	for i := range row.siblings {
		a := &row.siblings[i]
		if !isLost(a) {
			continue
		}
		losers := row.only(func(b *Sibling) bool { return isLost(b) || b.role() == isString && !b.exists() }).Losing()
		if slices.ContainsFunc(losers, a.Is) { // it keeps the version that it had as a conflict of its row
			lost = append(lost, a.losing(a.rank(), lapsed))
		} else {
			lost = append(lost, a.lapsed(a.rank(), a.in.birth))
		}
	}
	lost = slices.DeleteFunc(lost, row.hasBare)
	slices.SortFunc(lost, func(a, b Sibling) int { return CompareDots(a.Dot, b.Dot) })
	return slices.CompactFunc(lost, func(a, b Sibling) bool { return a.Dot == b.Dot })
}

// Lacking is h for a copy that is without some of its records. A row there may be older than the one
// that a removal took, so its cells may never have met. Until those records come, they are neither conflicts nor done with.
func (h *Head) Lacking(records frontier.Frontier) *Head {
	if len(records) == 0 {
		return h
	}
	next := *h
	next.unheld = records
	return &next
}

// HasRemovals is false if Lacking can change nothing.
func (h *Head) HasRemovals() bool { return len(h.removals) > 0 }

// Undecided reports whether only the records that h is Lacking can tell whether a row has such conflicts.
func (h *Head) Undecided(t Type, row State) bool {
	return len(h.unheld) > 0 && len(row.siblings) > 1 && len(h.lostToRemovals(t, row, false)) > 0
}

// lostToRemovals goes by the removals whose records are held, or by the others.
func (h *Head) lostToRemovals(t Type, row State, held bool) (lost []Sibling) {
	for i := range h.removals {
		if r := &h.removals[i]; held == (len(h.unheld) == 0 || len(r.held.Intersect(h.unheld)) == 0) {
			lost = append(lost, h.lostTo(r, t, row)...)
		}
	}
	return lost
}

// lostTo cannot tell which tombs had come ahead of the records that a removal lacked. So a cell must have lost with those, and without.
func (h *Head) lostTo(r *removal, t Type, row State) []Sibling {
	taken := func(a *Sibling) bool { return h.firstTakes(r, a) }
	lost := lostUnder(t, row, r.held, taken)
	if len(lost) == 0 || len(r.lacked) == 0 {
		return lost
	}
	withThose := lostUnder(t, row, r.held.Union(r.lacked), taken)
	return slices.DeleteFunc(lost, func(a Sibling) bool { return !slices.ContainsFunc(withThose, a.Is) })
}

// LostToRival is for one of those, and false if it has lost only by what the head says.
func (s *Sibling) LostToRival() bool { return s.loss.dot != s.Dot }

// lostUnder gives the losers among the cells that a removal has taken, and the tombs that it held.
func lostUnder(t Type, row State, held frontier.Frontier, taken func(*Sibling) bool) []Sibling {
	rivals := row.only(func(a *Sibling) bool {
		return a.role() == isString && (a.exists() && taken(a) || !a.exists() && held.Has(a.Dot))
	})
	if !anyOf(rivals.siblings, func(a *Sibling) bool { return a.exists() }) {
		return nil
	}
	losers := needed(t, rivals).Losing()
	for i := range losers {
		losers[i].loss.cause = lapsed
	}
	return losers
}

// firstTakes reports whether a removal takes a cell, and knew of no other that does.
func (h *Head) firstTakes(r *removal, a *Sibling) bool {
	l, birth := h.placeOf(a)
	if l == nil || !h.takes(r, a, birth, h.rankOf(l, birth, a)) {
		return false
	}
	return !slices.ContainsFunc(h.removals, func(first removal) bool {
		return first.dot != r.dot && (r.held.Has(first.dot) || r.lacked.Has(first.dot)) && h.takes(&first, a, birth, h.rankOf(l, birth, a))
	})
}

// MayHaveLosers is false if only a row with several siblings can have a conflict.
func (h *Head) MayHaveLosers() bool {
	for i := range h.lives {
		if l := &h.lives[i]; h.before.mayBeat(l) || l.keepsLosers() && h.mayHaveLost(l) {
			return true
		}
	}
	return h.top == rank{} || len(h.before.lapsed) > 0 // a string says nothing of the old cells under it
}

func (h *Head) mayHaveLost(l *headLife) bool {
	untaken := !h.isTaken(l)
	return untaken && l.lapsed() || slices.ContainsFunc(l.births, func(b rank) bool {
		return untaken && (b.compare(h.rivalTop(l.kind)) <= 0 || l.kind == TypeHash && h.isDeleted(l, b.dot, 0)) ||
			anyOf(h.removals, func(r *removal) bool { return r.lives.Has(b.dot) && b.compare(r.under) < 0 })
	})
}

// Unaged is State.Without for a row. A cell has lost only to those with the same fate, so it ages only by those.
func (h *Head) Unaged(t Type, row State, horizon Horizon) State {
	if !row.Forked() {
		return row
	}
	row.siblings = slices.Clone(row.siblings)
	for _, f := range []fate{rival, removed} {
		for _, a := range h.having(row, f).Without(horizon).siblings {
			if a.base.aged {
				row.siblings[slices.IndexFunc(row.siblings, a.Is)] = a
			}
		}
	}
	return row
}
