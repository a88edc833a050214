package record

import (
	"slices"

	"atoll/internal/data/frontier"
)

// A host drops lives and frees heads without a node that was written off. If that node returns, its head brings those lives back,
// but not what had become of them. So stores keep a residue of each, and a host puts that back into the head, which then judges as usual.

// A Residue is some positive numbers under digests. Of two, the greater counts.
type Residue interface {
	Get(name Digest) int64 // 0 for none
	Keep(name Digest, value int64)
	// FreedAt is the GoneSince of a key's last freed marker, or 0 if that is not known exactly, or may be later than a newer life.
	FreedAt(key Digest) int64
}

// A key has the top of each type, and under Types the last FreedAt that was a head's. Any later one is a string's.
func topName(key Digest, t Type) Digest { return key.With(uint64(t)) }

// A birth has its deadline, times 4, and these bits. Each of its timers has its changes plus 1, times 2, and 1 if it gave that deadline.
const wasTimed, wasEmptied = 1, 2

func birthName(key Digest, birth frontier.Dot) Digest { return key.withDot(birth) }
func timerName(key Digest, t *timer) Digest {
	return birthName(key, t.birth).With(uint64(t.origin))
}

// residueOrigin is that of a timer which has been put back.
var residueOrigin = originNamed(4)

// LeaveResidue keeps what a key's heads lose in a change. It must come before the freeing of a marker has raised FreedAt.
func (s State) LeaveResidue(key []byte, next State, r Residue) {
	if next.headBytes() >= s.headBytes() {
		return
	}
	name, was, is := DigestOf(key), s.Head(), next.Head()
	for i := range was.lives {
		l := &was.lives[i]
		for _, b := range l.births {
			if l.noticed() && is.lifeOf(b.dot) == nil && !is.hasRemovalOf(b.dot) {
				was.leaveLife(name, l, b.dot, r)
			}
		}
	}
	if stamp, isMarker := s.GoneSince(); isMarker && !next.Written() {
		was.tops[TypeString].stamp = max(was.tops[TypeString].stamp, freedTop(name, TypeString, r))
		for t, top := range was.tops {
			r.Keep(topName(name, Type(t)), top.stamp)
		}
		r.Keep(topName(name, Types), stamp)
	}
}

func (s State) headBytes() (size int) {
	for i := range s.siblings {
		if a := &s.siblings[i]; a.role() == isHead {
			size += len(a.base.value)
		}
	}
	return size
}

func (f *facts) hasRemovalOf(birth frontier.Dot) bool {
	return anyOf(f.removals, func(r *removal) bool { return r.lives.Has(birth) })
}

func (h *Head) leaveLife(key Digest, l *headLife, birth frontier.Dot, r Residue) {
	emptied := l.kind == TypeHash && h.hasRemovalOf(birth) && !h.isDeleted(l, birth, 0)
	r.Keep(birthName(key, birth), min(l.timer.deadline, lastStamp)<<2|int64(flag(len(l.timers) > 0, wasTimed)|flag(emptied, wasEmptied)))
	for i := range l.timers {
		if t := &l.timers[i]; t.birth == birth && t.origin != residueOrigin {
			counts := t.deadline != replaced && max(t.deadline, 0) == l.timer.deadline
			r.Keep(timerName(key, t), int64((t.changes+1)<<1|flag(counts, 1)))
		}
	}
}

// freedTop is the stamp of the highest cell of a type under a key's freed markers.
func freedTop(key Digest, t Type, r Residue) int64 {
	if last := r.FreedAt(key); t == TypeString && last > r.Get(topName(key, Types)) {
		return last
	}
	return r.Get(topName(key, t))
}

// LacksResidue reports whether WithResidue has work.
func (h *Head) LacksResidue(key []byte, r Residue) bool {
	name := DigestOf(key)
	return h.freedTops(name, r) != h.tops || anyOf(h.lives, func(l *headLife) bool {
		return slices.ContainsFunc(l.births, func(b rank) bool {
			left := r.Get(birthName(name, b.dot))
			return left != 0 && (h.lacksEmptying(b.dot, left) || !slices.Equal(l.timers, l.timers.withResidue(name, b.dot, left, r)))
		})
	})
}

// WithResidue is the record at dot that puts back what h lacks.
func (h *Head) WithResidue(s State, key []byte, r Residue, dot frontier.Dot) State {
	name, n := DigestOf(key), h.chore(s, dot)
	for t, top := range h.freedTops(name, r) {
		if top != h.tops[t] {
			n.raiseType(Type(t), top, signer{})
		}
	}
	for i := range n.lives {
		l := &n.lives[i]
		l.notice = frontier.Dot{} // it may show again
		for _, b := range l.births {
			left := r.Get(birthName(name, b.dot))
			if l.timers = l.timers.withResidue(name, b.dot, left, r); h.lacksEmptying(b.dot, left) {
				n.removals = append(n.removals, removal{dot: b.dot, kind: l.kind, lives: frontier.Of(only(b.dot)), form: empties})
			}
		}
	}
	n.Sure = false
	next, _ := n.state()
	return next
}

// freedTops is the tops of h, with the freed ones that may beat some of its cells.
func (h *Head) freedTops(key Digest, r Residue) [Types]rank {
	tops, last := h.tops, r.FreedAt(key)
	for i := range h.lives {
		l := &h.lives[i]
		for _, b := range l.births {
			for t := TypeString; t < Types && b.stamp < last && len(l.adopts) == 0; t++ {
				if stamp := freedTop(key, t, r); t != l.kind && stamp > max(b.stamp, tops[t].stamp) {
					tops[t] = rank{stamp: stamp}
				}
			}
		}
	}
	return tops
}

// lacksEmptying is for a hash that would pass for deleted, since its token has gone.
func (h *Head) lacksEmptying(birth frontier.Dot, left int64) bool {
	return left&wasEmptied != 0 && !h.hasRemovalOf(birth)
}

// withResidue replaces the timers of a birth that its dropped life had replaced, and adds that life's deadline unless ts has seen it.
func (ts timers) withResidue(key Digest, birth frontier.Dot, left int64, r Residue) timers {
	if left&wasTimed == 0 {
		return ts
	}
	next, seen := slices.Clone(ts), false
	for i := range next {
		t := &next[i]
		if t.birth != birth {
			continue
		}
		switch theirs, own := uint64(r.Get(timerName(key, t))), (t.changes+1)<<1; {
		case t.origin == residueOrigin, theirs&1 != 0 && theirs>>1 <= own>>1:
			seen = true
		case theirs >= own:
			*t = timer{birth: t.birth, origin: t.origin, changes: t.changes}
		}
	}
	if seen {
		return next
	}
	own := timer{birth: birth, origin: residueOrigin, deadline: left >> 2}
	if own.deadline == 0 {
		own.deadline = forever
	}
	return next.join(timers{own})
}

// RetimedCells lists the cells of a row that a change of deadline keeps in being. next must have wiped them, with no write of an app.
func (h *Head) RetimedCells(row State) (cells []Sibling) {
	for i := range row.siblings {
		if a := &row.siblings[i]; a.role() == isString && a.exists() && !a.in.bare && !row.isHeld(a) && h.retimedLife(a) != nil {
			cells = append(cells, a.Clone())
		}
	}
	return cells
}

// retimedLife gives the life of a cell, if that has had a change of deadline, and nothing has ended or removed it.
func (h *Head) retimedLife(a *Sibling) *headLife {
	l, birth := h.placeOf(a)
	isChange := func(t timer) bool { return t.isSigned() }
	if l == nil || !l.runs() || !slices.ContainsFunc(l.timers, isChange) || h.hasRemovalOf(birth.dot) || h.rankOf(l, birth, a).compare(h.rivalTop(l.kind)) <= 0 {
		return nil
	}
	return l
}

// LostToDrop gives such a cell as a conflict, if only the drop of its life can have wiped it. h must have all that the wiping host's head had.
// missed is the records of the floor that the cell's holder lacked. If any of them wrote the life, that was not dropped, or else has its residue.
func (h *Head) LostToDrop(a Sibling, missed frontier.Frontier) (_ Sibling, ok bool) {
	l := h.retimedLife(&a)
	isPutBack := func(t timer) bool { return t.origin == residueOrigin }
	return a.lapsed(a.rank(), a.in.birth), l != nil && (len(l.records.Intersect(missed)) == 0 || slices.ContainsFunc(l.timers, isPutBack))
}

// Wipes reports whether s, a row's, says that some writes are gone, and has no write of an app in their place.
func (s State) Wipes() bool { return !s.IsZero() && !s.HasCell() }

// ReplacedBy is s with only the writes that next has replaced.
func (s State) ReplacedBy(next State) State {
	return s.only(func(a *Sibling) bool { return a.hold != nil || next.hasReplaced(a.Dot) })
}
