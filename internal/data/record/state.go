// Package record defines a key's state, how commands change it, how two states
// merge, and the batches in which states travel.
//
// A state is a multi-value register. Its context holds, for each origin, the last
// dot that wrote the key. Its siblings are the writes that no other write has seen.
// Join keeps each sibling unless the other state has seen it and lacks it, which makes
// it commutative, associative and idempotent. An app's write replaces all that it has
// seen, so as a rule an origin has at most one sibling, with the dot in the context.
// From feature level 2 a host's chore may leave earlier ones; see chore.go.
//
// Join never picks a winner and never adds. Both happen on reading.
package record

import (
	"bytes"
	"fmt"
	"slices"

	"atoll/internal/data/frontier"
)

// A State is all that is known of one key. It is never changed in place.
// The zero State is a key that was never written.
type State struct {
	context  []frontier.Dot // sorted by origin, one for each
	siblings []Sibling      // sorted by dot; the context has seen each
}

// IsZero reports whether the key was never written.
func (s State) IsZero() bool { return len(s.context) == 0 }

// String is as for a Sibling.
func (s State) String() string { return fmt.Sprint(s.context, s.siblings) }

// Clone is a copy of s that shares no memory with it.
func (s State) Clone() State {
	if s.IsZero() {
		return State{}
	}
	in := new(setRoom)
	clone := State{append(in.dots[:0], s.context...), in.siblings[:0]}
	for _, sibling := range s.siblings {
		clone.siblings = append(clone.siblings, sibling.Clone())
	}
	return clone
}

// Within reports whether f holds every write that s has seen. A node that holds
// f then has nothing to learn from s.
func (s State) Within(f frontier.Frontier) bool {
	for _, d := range s.context {
		if !f.Has(d) {
			return false
		}
	}
	return true
}

func (s State) hasSeen(d frontier.Dot) bool {
	i, _ := slices.BinarySearchFunc(s.context, d, CompareDots)
	return i < len(s.context) && s.context[i].Origin == d.Origin
}

// HasSibling reports whether s has the write d, and no write that replaces it.
func (s State) HasSibling(d frontier.Dot) bool {
	for i := range s.siblings {
		if s.siblings[i].Dot == d {
			return true
		}
	}
	return false
}

func (s State) hasReplaced(d frontier.Dot) bool { return s.hasSeen(d) && !s.HasSibling(d) }

// Covers reports whether joining t to s would leave s as it is.
func (s State) Covers(t State) bool {
	mine := s.context
	for _, d := range t.context {
		for len(mine) > 0 && mine[0].Origin < d.Origin {
			mine = mine[1:]
		}
		if len(mine) == 0 || mine[0].Origin != d.Origin || mine[0].Seq < d.Seq {
			return false
		}
	}
	for i := range s.siblings {
		if t.hasReplaced(s.siblings[i].Dot) {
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
	return State{siblings: make([]Sibling, 0, len(a.siblings)+len(b.siblings))}.refilled(a, b)
}

// A Joiner is memory for one join at a time. Its zero value is ready.
type Joiner struct{ last State }

// Join is Join with no allocation. The result is valid until j is used again.
func (j *Joiner) Join(a, b State) State {
	if a.Covers(b) {
		return a
	}
	j.last = j.last.refilled(a, b)
	return j.last
}

// refilled is the join of a and b, in the memory of s.
func (s State) refilled(a, b State) State {
	siblings := s.siblings[:0]
	for x, y := a.siblings, b.siblings; len(x)+len(y) > 0; {
		if len(y) == 0 || len(x) > 0 && CompareDots(x[0].Dot, y[0].Dot) <= 0 {
			if !b.hasReplaced(x[0].Dot) {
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
	return State{mergeContexts(s.context[:0], a.context, b.context), siblings}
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

var neverWritten Sibling

// winner is the group of siblings that a read shows. Do not change it.
func (s State) winner() *Sibling {
	if len(s.siblings) == 0 {
		return &neverWritten
	}
	groups := s.groups()
	if !s.Forked() {
		return &groups[0]
	}
	if groups[0].base.kind != TypeString {
		s.unite(groups)
		return &groups[0]
	}
	top := s.topCount(groups)
	top.addWindows(groups[1:], s.siblings)
	return top
}

// topCount is the first of the groups of s, which is a string, with the others' increments that count on its base.
func (s State) topCount(groups []Sibling) *Sibling {
	groups[0].gatherShares(s.siblings)
	for i := 1; i < len(groups); i++ {
		if groups[0].base.absorbs(&groups[i].base) {
			groups[0].absorb(&groups[i])
		} else {
			groups[0].carry(&groups[i])
		}
	}
	groups[0].countShares(s.siblings)
	return &groups[0]
}

// Value is what a read gives. It points into s, or, for a counter, is text
// appended to buf, which must be empty and may be nil.
func (s State) Value(buf []byte) (value []byte, ok bool) {
	if top := s.simpleTop(); top != nil {
		return s.simpleValue(top, buf)
	}
	return s.winner().value(buf)
}

// Stamp is the latest stamp in s.
func (s State) Stamp() int64 {
	var stamp int64
	for i := range s.siblings {
		stamp = max(stamp, s.siblings[i].Stamp)
	}
	return stamp
}

// Apply runs op as the write w, whose dot must be later than any of its origin in
// s. The write replaces every sibling; hidden are the losers among them, which the
// caller must archive with it. Unless the status is Applied, next is s.
// The new state keeps op.Value, so the caller must not change it.
func (s State) Apply(op Op, w Write) (next State, hidden []Sibling, r Result) {
	return s.apply(new(room), &op, w)
}

// A Place is memory for one state at a time.
type Place struct{ room }

// ApplyIn is Apply for a host, whose s is on loan. The new state shares nothing with s, and is valid until p is used again.
func (s State) ApplyIn(p *Place, op *Op, w Write) (next State, hidden []Sibling, r Result) {
	switch next, hidden, r = s.apply(&p.room, op, w); {
	case r.Status != Applied, !next.HasSibling(w.Dot), op.Kind > Incr:
		next = next.Clone()
	case op.Kind == Incr:
		own := &next.siblings[0]
		tallies := own.tallies // these are new
		own.tallies = nil
		*own = own.Clone()
		own.tallies = tallies
	}
	return next, hidden, r
}

func (s State) apply(in *room, op *Op, w Write) (next State, hidden []Sibling, r Result) {
	winner := s.winner()
	var text [20]byte
	old, existed := winner.value(text[:0])
	r.Existed = existed
	if existed && winner.base.kind != TypeString && (op.WantOld || op.Kind == Incr || op.Cond == IfEqual) {
		r.Status = OtherType
		return s, nil, r
	}
	if op.WantOld && existed {
		r.Old = append([]byte{}, old...)
	}
	if s.outdates(op) {
		r.Status = Outdated
		return s, nil, r
	}
	if !op.allowed(old, existed) || op.Kind == Expire && !op.retimes(winner.deadline()) {
		if r.Status = Skipped; !op.mustOutrank(winner) {
			return s, nil, r
		}
	}
	if winner.base.isStock() {
		r.Status = WrongType
		return s, nil, r
	}
	if op.Timing == passed && !existed { // like a Del of no key, it beats nothing
		return s, nil, r
	}

	w.Stamp = max(w.Stamp, s.Stamp())
	if op.Kind == Incr && op.Cond != Derived { // CountTo has checked that one
		if r.Number, r.Status = add(old, existed, op.Delta); r.Status != Applied {
			return s, nil, r
		}
	}
	var replacedRows frontier.Frontier
	switch {
	case op.Kind == Incr:
		winner = op.baseFor(winner, w.Dot.Origin)
		if in.siblings[0] = winner.incremented(op, w, in.tallies[:0]); op.pinFloor() != 0 && IsRow(op.Key) {
			in.siblings[0].pinCount(op.Floor, winner)
		} else if op.ValueFloor != 0 {
			in.siblings[0].pinCounter(op)
		}
	case op.Kind == Expire && op.Timing.Rule() != passed:
		in.siblings[0] = winner.retimed(op, w)
		s.touch(&in.siblings[0], op.Pins)
		in.siblings[0].noteShortened(winner.life)
	case op.Merging == Amends && existed:
		in.siblings[0] = winner.amended(op, w)
	default:
		if in.siblings[0] = winner.overwritten(op, w); winner.base.kind != TypeString && !op.KeepsRows && !winner.base.worn() {
			replacedRows = s.clear(op, winner, &in.siblings[0])
		}
	}
	s.passOn(&in.siblings[0], replacedRows)
	in.siblings[0].ties = s.tiesAfter(op, w.Dot, winner)
	return State{mergeContexts(in.dots[:0], s.context, []frontier.Dot{w.Dot}), in.siblings[:]}, s.Losing(), r
}

// mustOutrank reports whether a plain DEL or PERSIST that finds nothing to do is a write even so.
// It is if nothing yet outranks a write in doubt, which another island may have saved.
func (op *Op) mustOutrank(winner *Sibling) bool {
	if op.Cond != Always && op.Cond != Derived || op.Floor <= winner.base.stamp {
		return false
	}
	return op.Kind == Del || op.Kind == Expire && op.Timing == NoDeadline && winner.exists() && op.pinFloor() > winner.base.pinned().timed
}

// Meets reports whether the condition of a Require holds.
func (s State) Meets(op *Op) bool {
	return op.allowed(s.Value(nil)) && !s.outdates(op)
}

func (s State) outdates(op *Op) bool {
	return op.Cond == IfVersion && (op.Freed || !s.atVersion(op.Match))
}

func (op *Op) allowed(old []byte, existed bool) bool {
	switch {
	case !existed:
		return op.Kind != Del && op.Kind != Expire && op.Cond != IfPresent && op.Cond != IfEqual
	case op.Cond == IfEqual:
		return bytes.Equal(old, op.Match)
	}
	return op.Cond != IfAbsent
}

func add(old []byte, existed bool, delta int64) (int64, Status) {
	n, ok := ParseInt(old)
	if existed && !ok {
		return 0, NotInteger
	}
	sum := wide{low: n}.plusParts(wide{low: delta})
	if sum.wraps != 0 {
		return 0, Overflow
	}
	return sum.low, Applied
}

// incremented appends the new tallies to an empty slice.
func (s *Sibling) incremented(op *Op, w Write, tallies []tally) Sibling {
	tallies = append(tallies, s.tallies...)
	own := tally{origin: op.tallyName(w.Dot.Origin, s.tallies), floor: s.floorFor(op.Floor)}
	i, found := slices.BinarySearchFunc(tallies, own, compareTallies)
	if !found {
		tallies = slices.Insert(tallies, i, own)
	}
	tallies[i].count++
	tallies[i].sum = tallies[i].sum.plus(op.amount())
	w.Stamp = max(w.Stamp, own.floor)
	var shares []share
	if len(s.shares) > 0 || op.Claiming != nil && len(op.Claiming.New) > 0 {
		if shares = s.claimed(op, w.Dot); len(shares) > 0 {
			w.Stamp = max(w.Stamp, shares[len(shares)-1].Floor)
		}
	}
	return Sibling{Write: w, base: s.base, tallies: tallies, shares: shares, life: s.life.after(wrote), score: op.score}
}

func (s *Sibling) overwritten(op *Op, w Write) Sibling {
	next := base{dot: w.Dot, stamp: w.Stamp, author: op.Author, dated: op.Merging == Dated}
	if op.Kind == Set && op.Timing != passed {
		next.value, next.exists = op.Value, true
	}
	// The stamp steps only if the dot does not already put the new base ahead. A step
	// on every write would run a busy key's stamp ahead of the clock, and the busier
	// island would win a merge in place of the later one.
	if next.compare(&s.base) <= 0 {
		next.stamp++
		w.Stamp++
	}
	return Sibling{Write: w, base: next, life: s.firstLife(op, w)}
}

// Touches reports whether f holds any write that s has seen.
func (s State) Touches(f frontier.Frontier) bool { return slices.ContainsFunc(s.context, f.Has) }
