package record

import (
	"cmp"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// An op on a row runs on its rivals, as on a string. What has expired stays beside its write, since a renewal may need that.

// Hides reports whether Shown may differ from the row.
func (h *Head) Hides(t Type, row State) bool {
	return h.Rewrites() || len(h.Shown(t, row).siblings) < len(row.siblings)
}

// Rewrites reports whether Shown may change a cell that it keeps.
func (h *Head) Rewrites() bool { return len(h.pins)+len(h.before.renewed) > 0 }

// HasTomb reports whether a row has the removal of its member, which Rejoined may keep.
func (s State) HasTomb() bool {
	return anyOf(s.siblings, func(a *Sibling) bool { return a.role() == isString && !a.exists() })
}

// Tombs lists the writes of those removals.
func (s State) Tombs() (dots []frontier.Dot) {
	for i := range s.siblings {
		if a := &s.siblings[i]; a.role() == isString && !a.exists() {
			dots = append(dots, a.base.dot)
		}
	}
	return dots
}

// LifeOfField is the birth of a field's value, or zero. An edit stays in that life, so that it goes with the rest of its record.
// Otherwise a DEL of one of two fused hashes could leave it in the other.
func (h *Head) LifeOfField(t Type, row State) frontier.Dot {
	if t != TypeHash || len(h.lives) == 1 && len(h.lives[0].births) == 1 {
		return frontier.Dot{}
	}
	rivals := h.Shown(t, row)
	var newest rank
	for _, a := range rivals.without(rivals.Losing()).siblings {
		if l, birth := h.placeOf(&a); l != nil && l.shows && a.exists() {
			newest = newest.max(birth)
		}
	}
	return newest.dot
}

// WrittenAt reports whether the record at dot has made s.
func (s State) WrittenAt(dot frontier.Dot) bool { return slices.Contains(s.context(), dot) }

// Rejoined is what the record at dot makes of a whole row, if its op has made next of the Shown part. open is the edit's Open.
// The row may be zero unless h Hides some of it, or it HasTomb and the op counts. The result shares no memory with that.
func (h *Head) Rejoined(row, next State, e *Edit, open *Op, dot frontier.Dot) (_ State, hidden []Sibling) {
	var countsOn base // a tomb stays under a count, or what it had beaten would show once that count has ended
	for i := range next.siblings {
		if a := &next.siblings[i]; a.Dot == dot && a.exists() {
			if !a.base.exists {
				countsOn = a.base
			}
			a.in, e.Adds = h.joins(e, open), true
			a.in.birth = cmp.Or(e.Stays, a.in.birth)
		}
	}
	kept, hidden := h.tidied(e.Type, row, Write{Dot: e.Follows, Stamp: next.Stamp()})
	kept = slices.DeleteFunc(kept, func(a Sibling) bool { return h.fateOf(&a) == rival && (a.exists() || !countsOn.standsFor(&a.base)) })
	if len(hidden) > 0 { // what the row still lists would be archived again by each write
		listed := among(h.Lost(e.Type, State{row.dots, kept}))
		hidden = slices.DeleteFunc(hidden, func(a Sibling) bool { return listed(a.Dot) })
	}
	if len(kept) == 0 && next.Written() {
		return next, hidden
	}
	return next.leaving(Write{Dot: dot}, append(kept, next.siblings...)), hidden
}

// Follow has the count from nothing that the record at dot begins in s follow all that h has seen.
// Otherwise it would lose to a tomb that its head knew of, and that its host lacked.
func (h *Head) Follow(s State, dot frontier.Dot) {
	var context []frontier.Dot
	for _, r := range h.past {
		context = append(context, lastOf(r))
	}
	for i := range s.siblings {
		if a := &s.siblings[i]; a.Dot == dot && !a.base.exists && len(a.tallies) > 0 {
			a.saw = new(mergeContexts(nil, a.seen(), context))
		}
	}
}

// tidied gives the siblings of a row that are not done with, and those of its conflicts that are no rivals.
func (h *Head) tidied(t Type, row State, w Write) (kept, hidden []Sibling) {
	undecided := h.Undecided(t, row)
	for i := range row.siblings {
		if f := h.fateInRow(row, &row.siblings[i]); !f.isDone() && f != spent || f == removed && undecided {
			kept = append(kept, row.siblings[i])
			kept[len(kept)-1].base.aged = false
		}
	}
	return kept, h.lostAt(t, row, w)
}

// lostAt is Lost, as the write w archives it.
func (h *Head) lostAt(t Type, row State, w Write) (lost []Sibling) {
	for _, a := range h.Lost(t, row) {
		a = a.Clone()
		a.loss.dot, a.loss.stamp = w.Dot, max(w.Stamp, a.Stamp)
		lost = append(lost, a)
	}
	return lost
}

// leaving is the write w that replaces all of a row but some siblings. With none it leaves a marker, which beats nothing.
func (s State) leaving(w Write, siblings []Sibling) State {
	if len(siblings) == 0 {
		w.Stamp = max(w.Stamp, s.Stamp())
		return s.with(w.Dot, husk(w))
	}
	return s.with(w.Dot, siblings...)
}

// Tidy is the write w that rids a row of the cells that are done with, and archives those that are Lost.
// next is zero if it has none to remove. Neither result shares memory with the row.
func (h *Head) Tidy(t Type, row State, w Write) (next State, hidden []Sibling) {
	if !anyOf(row.siblings, func(a *Sibling) bool { return h.fateInRow(row, a).isDone() }) {
		hidden = h.lostAt(t, row, w)
		for i := range hidden {
			if hidden[i].exists() { // a lost removal is a rival that stays in its row, and would pass for a cell that has come back
				hidden[i].loss.cause = overran
			}
		}
		return State{}, hidden
	}
	kept, hidden := h.tidied(t, row, w)
	return row.leaving(w, kept), hidden
}

// HasRivalIn reports whether a row has a rival cell that one of some records has written.
func (h *Head) HasRivalIn(row State, records frontier.Frontier) bool {
	return anyOf(row.siblings, func(a *Sibling) bool { return a.exists() && records.Has(a.Dot) && h.fateOf(a) == rival })
}

// Taken is the write w that removes the rivals of a row as a DEL of its collection does, so that it beats nothing.
func (h *Head) Taken(t Type, row State, w Write) (next State, hidden []Sibling) {
	kept, hidden := h.tidied(t, row, w)
	kept = slices.DeleteFunc(kept, func(a Sibling) bool { return a.exists() && h.fateOf(&a) == rival })
	return row.leaving(w, kept), append(h.Shown(t, row).Clone().Losing(), hidden...)
}

// Displaced gives the value of a row as a conflict, for a write that replaces its collection.
func (h *Head) Displaced(t Type, row State) (lost []Sibling) {
	for _, a := range h.Shown(t, row).Clone().siblings {
		if a.exists() {
			lost = append(lost, a.lapsed(a.rank(), a.in.birth))
		}
	}
	return lost
}

// WithoutDismissed is the record at dot that archives a row's loser of some version. Otherwise that would show once its winner had gone.
// hidden is nil if the row's value rests on that loser.
func (h *Head) WithoutDismissed(t Type, row State, version string, dot frontier.Dot) (next State, hidden []Sibling) {
	losers := h.Shown(t, row).Losing()
	for _, g := range group(losers) {
		if g.version() != version {
			continue
		}
		hidden = slices.DeleteFunc(losers, func(a Sibling) bool { return a.base.id() != g.base.id() })
		rest := row.without(hidden)
		if was, _ := h.Shown(t, row).Value(nil); h.Shown(t, rest).Meets(&Op{Cond: IfEqual, Match: was}) || was == nil {
			return row.leaving(Write{Dot: dot}, rest.siblings), hidden
		}
	}
	return row, nil
}

// OpenOp comes before so many ops on the rows of a key.
func OpenOp(t Type, key []byte, rows int) Op {
	return Op{Kind: Open, Key: key, Value: typeBytes[t : t+1], Delta: int64(rows) + 1}
}

var typeBytes = []byte{0, 1, 2, 3, 4, 5}

// Until has an Open give a deadline to its key, if that has no value.
func (op *Op) Until(rule Timing, time int64) {
	op.Value = wire.AppendInt([]byte{op.Value[0], byte(rule)}, time)
}

// OpensTimed reports whether an Open has such a deadline.
func (op *Op) OpensTimed() bool { return len(op.Value) > 1 }

// Timed is op with that deadline in its own fields, for a host whose clock reads c.
func (op Op) Timed(c Clock) Op {
	r := wire.NewReader(op.Value)
	r.Byte()
	op.Timing, op.Delta = Timing(r.Byte()), r.Int()
	op.On(c)
	return op
}

// Opens is the type of an Open.
func (op *Op) Opens() Type { return max(Type(wire.NewReader(op.Value).Byte())%Types, TypeHash) }
