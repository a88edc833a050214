package record

import (
	"bytes"
	"cmp"
	"slices"

	"atoll/internal/data/frontier"
)

// Most rows of a stream are written once and removed once, or only rise. So of two islands' writes to one, a delete wins,
// or else the greater value, and no loser is listed. But a group can be made again, and an entry restored. Those writes are dated.

// Lasting is the weight of a delete. So it beats a value that starts with a digit, and loses to one that starts with this.
const Lasting = ">"

// A Merging says how a write to a row of a stream meets another island's.
type Merging uint8

// The ways to merge.
const (
	ByWeight  Merging = iota
	Dated             // the later wins. If only one is a delete, the loser is a conflict
	Amends            // it keeps the date of the value that it changes, as an increment would
	Withdraws         // a delete that beats nothing; see Op.Withdraw
	Delivers          // by weight
)

// Pins reports whether such a write needs a pin to outlast its session's write in doubt.
func (m Merging) Pins() bool { return m >= Amends }

// Withdraw makes op end its row's value, as a deadline that has passed does.
func (op *Op) Withdraw() { op.Kind, op.Timing, op.Delta = Expire, At, 0 }

func (s State) withoutNeedless(t Type) State {
	if t != TypeStream || !s.Forked() {
		return s.withoutEquals()
	}
	whole := s
	if s = s.only(func(a *Sibling) bool { return !a.life.did(expired) && !whole.voids(a) }); !s.Written() {
		return s
	}
	dated := slices.ContainsFunc(s.siblings, func(a Sibling) bool { return a.base.dated })
	best := slices.MaxFunc(s.siblings, func(a, b Sibling) (order int) {
		if dated {
			order = a.base.compare(&b.base)
		}
		return cmp.Or(order, bytes.Compare(a.weight(), b.weight()))
	})
	return s.only(func(a *Sibling) bool { return a.Dot == best.Dot || dated && a.base.exists != best.base.exists })
}

// voids reports whether a is a write in doubt, which another sibling of s has followed.
func (s State) voids(a *Sibling) bool {
	return slices.ContainsFunc(s.siblings, func(later Sibling) bool {
		return slices.ContainsFunc(later.life.orNone().pins, func(p pin) bool { return p.beats(a.signer()) })
	})
}

func (s *Sibling) weight() []byte {
	if !s.base.exists {
		return []byte(Lasting)
	}
	return s.base.value
}

// StreamEndedAt is the time up to which a key's streams had given IDs, when they were deleted or expired.
// It outlasts their lives, since a reader may come back with such an ID at any time.
func (h *Head) StreamEndedAt() int64 {
	at := h.streamEndedAt
	for i := range h.lives {
		if l := &h.lives[i]; l.kind == TypeStream && !l.runs() {
			at = max(at, l.timer.deadline, l.wrote)
		}
	}
	for i := range h.removals {
		if r := &h.removals[i]; r.kind == TypeStream {
			at = max(at, r.by.stamp)
		}
	}
	return at
}

// DeletingStream is h, for the removal of a stream whose IDs go up to a time.
func (h Head) DeletingStream(upTo int64) *Head {
	h.streamEndedAt = max(h.streamEndedAt, upTo)
	return &h
}

// Renewed gives the births of the lives that show, though they have expired on some island.
func (h *Head) Renewed() (births []frontier.Dot) {
	for i := range h.lives {
		l := &h.lives[i]
		for _, birth := range l.births {
			if l.runs() && birth.stamp < l.passed { // and else it has only been fused with such a one
				births = append(births, birth.dot)
			}
		}
	}
	return births
}
