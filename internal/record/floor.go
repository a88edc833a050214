package record

import (
	"cmp"
	"slices"
)

// A SET or DEL that ended uncertain may be saved in another island. It would then outrank the base on
// which its app goes on counting. So those increments have a floor, above the stamp of the write in
// doubt, and they count on any base that is stamped below it: they came after that base.
//
// No base can have them in it already. An increment is stamped no lower than its floor,
// and so is each write that has seen it. For the same reason a version never falls:
// the write that replaces them keeps them, or else has a base at or above their floor.

// floorFor is that of the next increment of s. All that follow one with a floor have it too.
func (s *Sibling) floorFor(op Op) (floor int64) {
	if op.Floor > s.base.stamp {
		floor = op.Floor
	}
	for _, t := range s.tallies {
		floor = max(floor, t.floor)
	}
	return floor
}

// carry adds those of a loser's increments that came after the base of s. Text cannot be counted on.
func (s *Sibling) carry(loser *Sibling) {
	after := func(t tally) bool { return t.floor > s.base.stamp }
	if !slices.ContainsFunc(loser.tallies, after) || loser.base.dot == s.base.dot { // an earlier era's have ended
		return
	}
	if _, isNumber := ParseInt(s.base.value); s.base.exists && !isNumber {
		return
	}
	s.tallies = mergeTallies(s.tallies, slices.DeleteFunc(slices.Clone(loser.tallies), func(t tally) bool { return !after(t) }))
	s.ties = s.ties.Union(loser.ties)
	if cmp.Or(cmp.Compare(loser.Stamp, s.Stamp), CompareDots(loser.Dot, s.Dot)) > 0 {
		s.Write = loser.Write
	}
}
