package record

import (
	"cmp"
	"slices"
)

// A floor has increments count on the value that their session's write in doubt has left. They cannot count on a
// collection, or on a value that had expired before they came. So the counter is pinned above those two.
// Every other value takes the same rank, and wins as it would have. See journal/bugs/uncertain-write-ended-a-later-count.md.

// pinCounter follows the increment s of a string.
func (s *Sibling) pinCounter(op *Op) {
	if op.Pins && op.ValueFloor > s.base.rank() {
		s.Stamp = max(s.Stamp, op.ValueFloor)
		s.base.joinPin(pin{counter: op.ValueFloor, by: op.doubter()})
	}
}

// overwrites is the stamp below which a beats any Set or Del.
func (a *base) overwrites() int64 { return max(a.stamp, a.pinned().rank) }

// expiredBeforeACount reports whether s may be a write in doubt whose deadline had passed when its session counted.
func (s *Sibling) expiredBeforeACount(siblings []Sibling) bool {
	deadline, timedAt := s.life.longest().deadline, cmp.Or(s.life.setAt(), s.base.stamp)
	return deadline != 0 && !s.life.deletes() && slices.ContainsFunc(siblings, func(a Sibling) bool {
		p := a.base.pinned()
		return s.base.stamp < p.counter && timedAt < a.floorFor(p.counter) && deadline <= a.Stamp && len(a.tallies) > 0 && a.base.stamp < s.base.stamp && p.by.mayHaveSet(s)
	})
}

// countYieldsTo is yieldsTo for the rank that an increment has given s.
func (s *Sibling) countYieldsTo(other *Sibling, siblings []Sibling) bool {
	return other.base.kind == TypeString && other.base.rank() < s.base.pin.counter && s.base.compareUnpinned(&other.base) < 0 &&
		other.base.stamp >= s.base.pin.rank && !other.expiredBeforeACount(siblings)
}
