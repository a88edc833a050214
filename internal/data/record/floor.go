package record

import (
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
	for i := range s.tallies {
		floor = max(floor, s.tallies[i].floor)
	}
	return floor
}

// flooredAbove lists the tallies of s that go along to a base with this stamp.
func (s *Sibling) flooredAbove(stamp int64) (after []tally) {
	for _, t := range s.tallies {
		if t.floor > stamp {
			after = append(after, t)
		}
	}
	return after
}

// followsDoubt reports whether s has increments that may count on another base.
func (s *Sibling) followsDoubt() bool { return s.highestFloor() != 0 }

func (s *Sibling) highestFloor() int64 {
	if len(s.shares) > 0 {
		return max(s.floorFor(0), s.shares[len(s.shares)-1].Floor)
	}
	return s.floorFor(0)
}

// countAfterDoubts adds those of the losers' increments that came after the winner's base. For text, see claim.go.
func (v *view) countAfterDoubts() {
	var givers []*Sibling
	for i := range v.cells {
		if c := &v.cells[i]; c.followsDoubt() && (c.beaten || c.runs()) {
			givers = append(givers, c.Sibling)
		}
	}
	if givers == nil {
		return
	}
	winner := v.winner
	if winner.gatherShares(givers); winner.life.isMarked() && winner.tally(startOrigin, 0).count == 0 {
		return
	}
	for i := 0; i < len(givers) && !winner.base.isText(); i++ {
		if after := slices.DeleteFunc(givers[i].flooredAbove(winner.base.stamp), v.hasExpired); len(after) > 0 {
			winner.tallies = mergeTallies(winner.tallies, after)
			winner.restOn(givers[i])
		}
	}
	winner.countShares(givers)
}

// hasExpired reports whether a tally was carried to the winner's base, and has ended with an earlier life there.
func (v *view) hasExpired(t tally) bool {
	return slices.ContainsFunc(v.cells, func(c cell) bool {
		_, has := slices.BinarySearchFunc(c.tallies, t, compareTallies)
		return has && !c.beaten && !c.runs()
	})
}

// restOn follows the taking of a loser's increments.
func (s *Sibling) restOn(loser *Sibling) {
	s.ties = s.ties.Union(loser.ties)
	if loser.rank().compare(s.rank()) > 0 {
		s.Write = loser.Write
	}
}

// parked is the author of a share that stands for a tally with a floor. A text has no tallies, yet a
// write that only moves its deadline must keep those of its losers, which may count on another base.
const parked Author = math.MaxUint16

func park(shares []share, cells []*Sibling) []share {
	for _, c := range cells {
		for _, t := range c.flooredAbove(0) {
			shares = append(shares, share{Claim: Claim{Author: parked, Floor: t.floor}, origin: t.origin, first: max(t.first, 1), count: t.count, sum: t.sum})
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
			s.tallies = mergeTallies(s.tallies, []tally{{origin: sh.origin, first: sh.first, floor: sh.Floor, count: sh.count, sum: sh.sum}})
		}
		return sh.Author == parked
	})
}
