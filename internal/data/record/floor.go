package record

import (
	"cmp"
	"math"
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
func (s *Sibling) floorFor(doubt int64) (floor int64) {
	if doubt > s.base.stamp {
		floor = doubt
	}
	for _, t := range s.tallies {
		floor = max(floor, t.floor)
	}
	return floor
}

// carry adds those of a loser's increments that came after the base of s. For text, see claim.go.
func (s *Sibling) carry(loser *Sibling) {
	if s.base.isText() {
		return
	}
	if after := loser.floored(&s.base); after != nil {
		s.tallies = mergeTallies(s.tallies, after)
		if s.restOn(loser); s.life.deletes() {
			s.life = nil
		}
	}
}

// floored lists the tallies of s that go along to a later base. Those that have ended with their era go to the
// next one too, since they may yet count on another. There each has an opposite, which is named after it.
func (s *Sibling) floored(to *base) (after []tally) {
	for _, t := range s.tallies {
		if t.floor <= to.stamp {
			continue
		}
		if after = append(after, t); to.dot == s.base.dot {
			after = append(after, tally{origin: originNamed(Digest(t.origin).With(1).With(uint64(t.floor))), count: t.count, sum: wide{}.minus(t.sum)})
		}
	}
	return after
}

// restOn follows the taking of a loser's increments.
func (s *Sibling) restOn(loser *Sibling) {
	s.ties = s.ties.Union(loser.ties)
	if cmp.Or(cmp.Compare(loser.Stamp, s.Stamp), CompareDots(loser.Dot, s.Dot)) > 0 {
		s.Write = loser.Write
	}
}

// parked is the author of a share that stands for a tally with a floor. A text has no tallies, yet a
// write that only moves or reaches its deadline must keep those of its losers, which may count on another base.
const parked Author = math.MaxUint16

func park(shares []share, siblings []Sibling) []share {
	for i := range siblings {
		for _, t := range siblings[i].tallies {
			if t.floor != 0 {
				shares = append(shares, share{Claim: Claim{Author: parked, Floor: t.floor}, origin: t.origin, first: 1, count: t.count, sum: t.sum})
			}
		}
	}
	return shares
}

// unpark makes them tallies again, unless s is a text.
func (s *Sibling) unpark() {
	if s.base.isText() {
		return
	}
	s.shares = slices.DeleteFunc(slices.Clone(s.shares), func(sh share) bool {
		if sh.Author == parked {
			s.tallies = mergeTallies(s.tallies, []tally{{origin: sh.origin, floor: sh.Floor, count: sh.count, sum: sh.sum}})
		}
		return sh.Author == parked
	})
}
