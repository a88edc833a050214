package record

import (
	"cmp"
	"slices"

	"atoll/internal/data/frontier"
)

// A tally is a run of one log's increments. Its first write names it. A log goes on only from the newest
// copy of a tally, so of two copies, the one with the greater count includes the other.
type tally struct {
	origin frontier.Origin
	first  uint64 // the seq of its first write; 0 for a log's first tally on a Set, and for one that hosts derive
	floor  int64  // 0, or above the base's stamp; see floor.go
	count  uint64
	sum    wide
	born   bool // its first write found the key missing, and so began a life
}

// originNamed is for a tally that every host must make alike. It is clear of the reserved origins.
func originNamed(d Digest) frontier.Origin { return 1 + frontier.Origin(d>>1) }

// compareTallies is 0 for two copies of one.
func compareTallies(a, b tally) int {
	if a.origin != b.origin {
		return cmp.Compare(a.origin, b.origin)
	}
	return cmp.Or(cmp.Compare(a.floor, b.floor), cmp.Compare(a.first, b.first))
}

func mergeTallies(a, b []tally) []tally {
	all := sortedTogether(a, b, func(a, b tally) int {
		if order := compareTallies(a, b); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(b.count, a.count), cmp.Compare(a.sum.low, b.sum.low), cmp.Compare(a.sum.fraction, b.sum.fraction)) // only starts can tie and differ
	})
	return slices.CompactFunc(all, func(a, b tally) bool { return compareTallies(a, b) == 0 })
}

// sortedTogether gives a new slice. It takes one pass if both are sorted, as a key's thousands of corrections are.
func sortedTogether[T any](a, b []T, compare func(a, b T) int) []T {
	all := slices.Grow([]T(nil), len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if compare(a[0], b[0]) > 0 {
			a, b = b, a
		}
		all, a = append(all, a[0]), a[1:]
	}
	all = append(append(all, a...), b...)
	slices.SortFunc(all, compare)
	return all
}

// total is the value of a counter.
func (s *Sibling) total() wide {
	total, _ := s.base.number() // a deleted base counts from 0
	for _, t := range s.tallies {
		total = total.plus(t.sum)
	}
	return total
}

func (s *Sibling) increments() (count uint64) {
	for _, t := range s.tallies {
		count += t.count
	}
	return count
}

// talliesOf lists those of an origin that have a floor, the oldest first. It also gives their place among all.
func (s *Sibling) talliesOf(o frontier.Origin, floor int64) (own []tally, at int) {
	at, _ = slices.BinarySearchFunc(s.tallies, tally{origin: o, floor: floor}, compareTallies)
	end := at
	for end < len(s.tallies) && s.tallies[end].origin == o && s.tallies[end].floor == floor {
		end++
	}
	return s.tallies[at:end], at
}

// tally is the newest of those, or the zero one.
func (s *Sibling) tally(o frontier.Origin, floor int64) tally {
	if own, _ := s.talliesOf(o, floor); len(own) > 0 {
		return own[len(own)-1]
	}
	return tally{}
}

// lacksCountsOf reports whether a has increments that s has not.
func (s *Sibling) lacksCountsOf(a *Sibling) bool {
	return !slices.Equal(mergeTallies(s.tallies, a.tallies), s.tallies)
}

// incremented is s after an increment, with no life. It appends the new tallies to an empty slice.
// upToDate says that s has the last that the log of w has counted on its base.
func (s *Sibling) incremented(op *Op, w Write, upToDate bool, tallies []tally) Sibling {
	floor := s.floorFor(op.Floor)
	own, at := s.talliesOf(w.Dot.Origin, floor)
	tallies, at = append(tallies, s.tallies...), at+len(own)
	if len(own) > 0 && upToDate {
		at--
	} else {
		begun := tally{origin: w.Dot.Origin, first: w.Dot.Seq, floor: floor, born: !s.exists()}
		if upToDate && s.base.exists && floor == 0 {
			begun.first = 0
		}
		at, _ = slices.BinarySearchFunc(tallies, begun, compareTallies)
		tallies = slices.Insert(tallies, at, begun)
	}
	tallies[at].count++
	tallies[at].sum = tallies[at].sum.plus(op.amount())
	w.Stamp = max(w.Stamp, floor)
	var shares []share
	if len(s.shares) > 0 || op.Claiming != nil && len(op.Claiming.New) > 0 {
		if shares = s.claimed(op, w.Dot); len(shares) > 0 {
			w.Stamp = max(w.Stamp, shares[len(shares)-1].Floor)
		}
	}
	return Sibling{Write: w, base: s.base, tallies: tallies, saw: s.saw, shares: shares, score: op.score}
}

// countedSince is s with only the increments whose floor is above a stamp, as if it had counted those from nothing.
func (s *Sibling) countedSince(stamp int64) Sibling {
	since := *s
	since.base, since.tallies, since.score = base{}, s.flooredAbove(stamp), 0
	return since
}

// restsWithin reports whether some records have the Set under s, or began a tally of it that has no floor.
func (s *Sibling) restsWithin(records frontier.Frontier) bool {
	return s.base.exists && records.Has(s.base.dot) ||
		slices.ContainsFunc(s.tallies, func(t tally) bool { return t.floor == 0 && records.Has(frontier.Dot{Origin: t.origin, Seq: t.first}) })
}

func (s *Sibling) seen() []frontier.Dot {
	if s.saw == nil {
		return nil
	}
	return *s.saw
}

// hadSeen reports whether s is a row's count from nothing that began after a write.
func (s *Sibling) hadSeen(d frontier.Dot) bool { return State{context: s.seen()}.hasSeen(d) }
