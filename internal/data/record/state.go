// Package record defines a key's state, how commands change it, how two states
// merge, and the batches in which states travel.
//
// A state is a multi-value register. Its context holds, for each origin, the last
// dot that wrote the key. Its siblings are the writes that no other write has replaced.
// Join keeps each sibling unless the other state has seen it and lacks it, which makes
// it commutative, associative and idempotent. A write replaces what it shows or beats,
// and leaves what has expired, since another island may renew that; see life.go.
//
// Join never picks a winner and never adds. Both happen on reading; see view.go.
package record

import (
	"fmt"
	"slices"

	"atoll/internal/data/frontier"
)

// A State is all that is known of one key. It is never changed in place.
// The zero State is a key that was never written.
//
// It must stay within four words. Go keeps no larger value in registers, and each call then stalls on a copy.
type State struct {
	dots     *[]frontier.Dot // see context
	siblings []Sibling       // sorted by dot; the context has seen each
}

func stateOf(context []frontier.Dot, siblings []Sibling) State { return State{&context, siblings} }

// context is sorted by origin, and has one dot for each.
func (s State) context() []frontier.Dot {
	if s.dots == nil {
		return nil
	}
	return *s.dots
}

// IsZero reports whether the key was never written.
func (s State) IsZero() bool { return len(s.context()) == 0 }

// Is reports whether s and t are in the same memory, and not only equal.
func (s State) Is(t State) bool {
	return s.dots == t.dots && len(s.siblings) == len(t.siblings) && (len(s.siblings) == 0 || &s.siblings[0] == &t.siblings[0])
}

// String is as for a Sibling.
func (s State) String() string { return fmt.Sprint(s.context(), s.siblings) }

// Clone is a copy of s that shares no memory with it.
func (s State) Clone() State {
	if s.IsZero() {
		return State{}
	}
	var clone State
	if len(s.siblings) <= 1 {
		in := new(setRoom)
		clone = State{in.keep(s.context(), nil), append(in.siblings[:0], s.siblings...)}
	} else {
		clone = State{new(contextRoom).keep(s.context(), nil), slices.Clone(s.siblings)}
	}
	detachAll(clone.siblings)
	return clone
}

// Within reports whether f holds every write that s has seen. A node that holds
// f then has nothing to learn from s.
func (s State) Within(f frontier.Frontier) bool {
	for _, d := range s.context() {
		if !f.Has(d) {
			return false
		}
	}
	for i := range s.siblings {
		if a := &s.siblings[i]; a.mayBeBare() && !f.Has(a.Dot) { // no later record need have its value
			return false
		}
	}
	return true
}

// LeftBy reports whether all that a key's s has left is a string's cell from one of some records.
// Their host had seen all that this has replaced. So it can learn nothing from s, even if it lacks those writes' records.
func (s State) LeftBy(records frontier.Frontier) bool {
	return len(s.siblings) == 1 && records.Has(s.siblings[0].Dot) && !s.siblings[0].isOpaque()
}

func (s State) hasSeen(d frontier.Dot) bool {
	for _, last := range s.context() {
		if last.Origin >= d.Origin {
			return last.Origin == d.Origin && last.Seq >= d.Seq
		}
	}
	return false
}

// HasSibling reports whether s has the write d, and no write that replaces it.
func (s State) HasSibling(d frontier.Dot) bool { return s.sibling(d) != nil }

// sibling is that write, or nil. A key can have many ended lives, so it halves the search while that pays.
func (s State) sibling(d frontier.Dot) *Sibling {
	among := s.siblings
	for len(among) > 4 {
		if middle := len(among) / 2; CompareDots(d, among[middle].Dot) < 0 {
			among = among[:middle]
		} else {
			among = among[middle:]
		}
	}
	for i := range among {
		if among[i].Dot == d {
			return &among[i]
		}
	}
	return nil
}

func (s State) hasReplaced(d frontier.Dot) bool { return s.hasSeen(d) && !s.HasSibling(d) }

// Covers reports whether joining t to s would leave s as it is.
func (s State) Covers(t State) bool {
	mine := s.context()
	for _, d := range t.context() {
		for len(mine) > 0 && mine[0].Origin < d.Origin {
			mine = mine[1:]
		}
		if len(mine) == 0 || mine[0].Origin != d.Origin || mine[0].Seq < d.Seq {
			return false
		}
	}
	for i := range s.siblings {
		if a := &s.siblings[i]; t.hasReplaced(a.Dot) || a.in.bare && t.hasValueOf(a) {
			return false
		}
	}
	return true
}

// Join is the state that has seen all that a or b has. It allocates only if
// each knows something that the other does not.
func Join(a, b State) State {
	if a.Covers(b) {
		return a
	}
	if b.Covers(a) {
		return b
	}
	j := &Joiner{siblings: make([]Sibling, 0, len(a.siblings)+len(b.siblings))}
	return j.refill(a, b)
}

// A Joiner is memory for one join at a time. Its zero value is ready.
type Joiner struct {
	dots     []frontier.Dot
	siblings []Sibling
}

// Join is Join with no allocation. The result is valid until j is used again.
func (j *Joiner) Join(a, b State) State {
	if a.Covers(b) {
		return a
	}
	return j.refill(a, b)
}

func (j *Joiner) refill(a, b State) State {
	siblings := j.siblings[:0]
	for x, y := a.siblings, b.siblings; len(x)+len(y) > 0; {
		if len(y) == 0 || len(x) > 0 && CompareDots(x[0].Dot, y[0].Dot) <= 0 {
			if len(y) > 0 && x[0].Dot == y[0].Dot && (x[0].in.bare || y[0].life.markedLaterThan(x[0].life)) {
				siblings = append(siblings, y[0])
			} else if !b.hasReplaced(x[0].Dot) {
				siblings = append(siblings, x[0])
			}
			x = x[1:]
		} else {
			if !a.hasSeen(y[0].Dot) {
				siblings = append(siblings, y[0])
			}
			y = y[1:]
		}
	}
	j.dots, j.siblings = mergeContexts(j.dots[:0], a.context(), b.context()), siblings
	return State{&j.dots, siblings}
}

// mergeContexts appends each origin's later dot to an empty slice.
func mergeContexts(out, a, b []frontier.Dot) []frontier.Dot {
	out = slices.Grow(out, max(len(a), len(b)))
	for len(a) > 0 && len(b) > 0 {
		switch {
		case a[0].Origin < b[0].Origin:
			out, a = append(out, a[0]), a[1:]
		case a[0].Origin > b[0].Origin:
			out, b = append(out, b[0]), b[1:]
		default:
			out, a, b = append(out, frontier.Dot{Origin: a[0].Origin, Seq: max(a[0].Seq, b[0].Seq)}), a[1:], b[1:]
		}
	}
	return append(append(out, a...), b...)
}

// Value is what a read gives. It points into s, or, for a counter, is text
// appended to buf, which must be empty and may be nil.
func (s State) Value(buf []byte) (value []byte, ok bool) {
	if len(s.siblings) == 1 && !s.siblings[0].isOpaque() {
		return s.siblings[0].value(buf)
	}
	if top := s.simpleTop(); top != nil {
		return s.simpleValue(top, buf)
	}
	if s.showsHead() {
		head := s.headView()
		return head.value, head.exists
	}
	return s.winner().value(buf)
}

func (s State) exists() bool {
	if len(s.siblings) == 1 && !s.siblings[0].isOpaque() {
		return s.siblings[0].exists()
	}
	if top := s.simpleTop(); top != nil && top.exists() {
		return true
	} else if s.showsHead() {
		return s.headView().exists
	}
	return s.winner().exists()
}

// showsHead reports whether a collection outranks all the cells of s. It may have no member.
func (s State) showsHead() bool {
	return s.HasHead() && (!s.hasCell() || s.view().underHead)
}

func (s State) hasCell() bool {
	return anyOf(s.siblings, func(a *Sibling) bool { return !a.isOpaque() })
}

// Type is TypeString for a key with no value.
func (s State) Type() Type {
	if s.showsHead() {
		if head := s.headView(); head.exists {
			return head.kind
		}
	}
	return TypeString
}

// Stamp is the latest stamp in s.
func (s State) Stamp() int64 {
	var stamp int64
	for i := range s.siblings {
		stamp = max(stamp, s.siblings[i].Stamp)
	}
	return stamp
}

// with is the record at dot that leaves s with just some siblings. It shares no memory with them.
func (s State) with(dot frontier.Dot, siblings ...Sibling) State {
	siblings = slices.Clone(siblings)
	detachAll(siblings)
	return s.withOwn(dot, siblings)
}

// withOwn is with, for siblings that it may keep as they are.
func (s State) withOwn(dot frontier.Dot, siblings []Sibling) State {
	sortByDot(siblings)
	return State{new(contextRoom).keep(s.context(), []frontier.Dot{dot}), siblings}
}

// sortByDot copies no sibling if they are in order, as they mostly are.
func sortByDot(siblings []Sibling) {
	for i := 1; i < len(siblings); i++ {
		if CompareDots(siblings[i-1].Dot, siblings[i].Dot) > 0 {
			slices.SortFunc(siblings, func(a, b Sibling) int { return CompareDots(a.Dot, b.Dot) })
			return
		}
	}
}

// only is s with just some of its siblings.
func (s State) only(keep func(*Sibling) bool) State {
	for i := range s.siblings {
		if keep(&s.siblings[i]) {
			continue
		}
		kept := slices.Clone(s.siblings[:i])
		for i++; i < len(s.siblings); i++ {
			if keep(&s.siblings[i]) {
				kept = append(kept, s.siblings[i])
			}
		}
		return State{s.dots, kept}
	}
	return s
}

// heads lists the opaque siblings of s.
func (s State) heads() (opaque []Sibling) {
	for i := range s.siblings {
		if s.siblings[i].isOpaque() {
			opaque = append(opaque, s.siblings[i])
		}
	}
	return opaque
}

// Forked reports whether s may have concurrent writes. If not, all its conflicts are archived.
func (s State) Forked() bool {
	rivals, hasHold := 0, s.hasHold()
	for i := 0; len(s.siblings) > 1 && i < len(s.siblings); i++ {
		if a := &s.siblings[i]; (a.base.exists || !a.isOpaque()) && !(hasHold && s.isHeld(a)) {
			rivals++
		}
	}
	return rivals > 1
}

// Touches reports whether f holds any write that s has seen.
func (s State) Touches(f frontier.Frontier) bool { return slices.ContainsFunc(s.context(), f.Has) }

// anyOf is slices.ContainsFunc for items that are too large to copy.
func anyOf[T any](items []T, is func(*T) bool) bool { return indexOf(items, is) >= 0 }

// indexOf is the same for slices.IndexFunc.
func indexOf[T any](items []T, is func(*T) bool) int {
	for i := range items {
		if is(&items[i]) {
			return i
		}
	}
	return -1
}
