package record

import (
	"cmp"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// A blocked pop writes its tomb beside the member's cells, and not over them. Such a tomb is a hold, and names the pop's try.
// A receipt then drops the cells, and a release drops the hold. The member is never written again, so any other removal wins.
// See journal/decisions/holds.md.

// A hold is the part of a tomb that makes it one. It is never changed in place.
type hold struct {
	try   TryName
	cells []frontier.Dot // sorted
}

func (c *Coder) appendHold(b []byte, h *hold) []byte { return c.appendDots(h.try.Append(b), h.cells) }

func (c *Coder) readHold(r *wire.Reader) *hold { return &hold{ReadTryName(r), c.readDots(r)} }

func (s *Sibling) holdsFor(try TryName) bool { return s.hold != nil && s.hold.try == try }

func (s *Sibling) holds(cell frontier.Dot) bool {
	return s.hold != nil && slices.Contains(s.hold.cells, cell)
}

func (s State) isHeld(a *Sibling) bool {
	return len(s.siblings) > 1 && anyOf(s.siblings, func(tomb *Sibling) bool { return tomb.holds(a.Dot) })
}

func (s State) hasHold() bool {
	return len(s.siblings) > 1 && anyOf(s.siblings, func(a *Sibling) bool { return a.hold != nil })
}

// withoutHeld leaves out the cells that neither show nor are conflicts.
func (s State) withoutHeld() State {
	if !s.hasHold() {
		return s
	}
	return s.only(func(a *Sibling) bool { return !s.isHeld(a) })
}

// HasOpenHold reports whether a receipt or a release could change what a row has to show.
func (s State) HasOpenHold() bool { return s.hasHold() && anyOf(s.siblings, (*Sibling).exists) }

// A RowHold is a hold, as its host sees it.
type RowHold struct {
	Try TryName
	Write
	Keeps bool // some cell. If not, it may still have beaten another island's
}

// Holds lists those of a row that HasOpenHold.
func (s State) Holds() (holds []RowHold) {
	for i := 0; s.HasOpenHold() && i < len(s.siblings); i++ {
		if a := &s.siblings[i]; a.hold != nil {
			holds = append(holds, RowHold{a.hold.try, a.Write, slices.ContainsFunc(a.hold.cells, s.HasSibling)})
		}
	}
	return holds
}

// Holding is what the record at dot makes of a row for a try, if a plain removal would have made next of it.
func (h *Head) Holding(t Type, row, next State, try TryName, dot frontier.Dot) State {
	shown := h.Shown(t, row)
	lost, made := among(shown.Losing()), &hold{try: try}
	siblings := slices.Clone(next.siblings)
	for i := range row.siblings {
		if a := &row.siblings[i]; a.exists() && shown.HasSibling(a.Dot) && !lost(a.Dot) {
			siblings, made.cells = append(siblings, *a), append(made.cells, a.Dot)
		}
	}
	if tomb := indexOf(siblings, func(a *Sibling) bool { return a.Dot == dot }); tomb >= 0 && len(made.cells) > 0 {
		siblings[tomb].hold = made
	}
	return next.withOwn(dot, siblings)
}

// HeldAgain is the write w that gives a repeat a hold of its own. That keeps the first one's rank, so it beats nothing more.
func (s State) HeldAgain(first, repeat TryName, w Write) State {
	again := s.siblings[indexOf(s.siblings, func(a *Sibling) bool { return a.holdsFor(first) })]
	w.Stamp = max(w.Stamp, s.Stamp())
	again.Write, again.hold, again.ties = w, &hold{repeat, again.hold.cells}, nil
	return s.with(w.Dot, append(slices.Clone(s.siblings), again)...)
}

// Handed is the receipt, by the record at dot, of a try that has a hold in s. That stays as the member's tomb.
func (s State) Handed(try TryName, dot frontier.Dot) State {
	return s.with(dot, s.only(func(a *Sibling) bool {
		return !anyOf(s.siblings, func(tomb *Sibling) bool { return tomb.holdsFor(try) && tomb.holds(a.Dot) })
	}).siblings...)
}

// Released is the release of such a try.
func (s State) Released(try TryName, dot frontier.Dot) State {
	return s.with(dot, s.only(func(a *Sibling) bool { return !a.holdsFor(try) }).siblings...)
}

// HoldsCellIn reports whether one of some records has written a held cell of s.
func (s State) HoldsCellIn(records frontier.Frontier) bool {
	return anyOf(s.siblings, func(a *Sibling) bool { return records.Has(a.Dot) && s.isHeld(a) })
}

// WithoutValuesOf is a row for the entry of a hold, or of its end. It leaves out the values that some records have brought to every keeper.
func (s State) WithoutValuesOf(common func(frontier.Dot) bool) State {
	return s.abridged(func(a *Sibling) bool { return common(a.Dot) })
}

// HeldValue gives the value that a row holds, unless that has gone with its key, and the latest hold of it.
func (h *Head) HeldValue(row State) (value []byte, by Write, ok bool) {
	held := row.only(func(a *Sibling) bool { return h.fateInRow(row, a) == onHold })
	for i := range row.siblings {
		a := &row.siblings[i]
		if a.hold != nil && slices.ContainsFunc(a.hold.cells, held.HasSibling) && cmp.Or(by, a.Write).Stamp <= a.Stamp {
			by = a.Write
		}
	}
	value, ok = held.Value(nil)
	return value, by, ok
}
