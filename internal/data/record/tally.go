package record

import (
	"cmp"
	"math"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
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
func (s *Sibling) hadSeen(d frontier.Dot) bool { return State{dots: s.saw}.hasSeen(d) }

// The encoding is
//
//	tallies = 0 if there is none; else for each: tag, count, then as far as it needs them: floor, name, sum, the rest of a wide sum
//	tag     = (1 for the origin of the sibling's own write, else origin number + 2) × 8 + bits
//	name    = (first, or for that own origin its distance from the write) × 2 + (1 if it is born)
//
// A usual tally has no floor and a narrow sum, and has a name only if the base has no value.
const (
	tallyIsUnusual = 1 << iota
	tallySumIsCount
	tallyIsNotLast
	tallyBits = iota
)

func (c *Coder) appendTallies(b []byte, of *Sibling) []byte {
	if len(of.tallies) == 0 {
		return append(b, 0)
	}
	for i := range of.tallies {
		t := &of.tallies[i]
		source, first := uint64(1), of.Dot.Seq-t.first
		if t.origin != of.Dot.Origin {
			source, first = c.number(t.origin)+2, t.first
		}
		unusual := t.floor != 0 || (t.first == 0) != of.base.exists || t.sum != wide{low: t.sum.low}
		tag := source<<tallyBits | flag(unusual, tallyIsUnusual) | flag(t.sum.low == int64(t.count), tallySumIsCount) | flag(i+1 < len(of.tallies), tallyIsNotLast)
		if b = wire.AppendUint(wire.AppendUint(b, tag), t.count); unusual {
			b = wire.AppendInt(b, t.floor)
		}
		if unusual || !of.base.exists {
			b = wire.AppendUint(b, first<<1|flag(t.born, 1))
		}
		if tag&tallySumIsCount == 0 {
			b = c.appendSum(b, t.sum.low)
		}
		if unusual {
			b = t.sum.appendRest(b)
		}
	}
	return b
}

func (c *Coder) readTallies(r *wire.Reader, of *Sibling) []tally {
	start := len(c.tallies)
	var last tally
	for tag := r.Uint(); tag != 0 || len(c.tallies) > start; tag = r.Uint() {
		t := c.readTally(r, tag, of)
		if t.origin == 0 || t.count == 0 || t.floor < 0 || t.born && t.first == 0 || compareTallies(t, last) <= 0 {
			r.Fail()
		}
		if last, c.tallies = t, append(c.tallies, t); tag&tallyIsNotLast == 0 || r.Err() != nil {
			break
		}
	}
	return c.tallies[start:]
}

func (c *Coder) readTally(r *wire.Reader, tag uint64, of *Sibling) tally {
	t, unusual := tally{origin: of.Dot.Origin, count: r.Uint()}, tag&tallyIsUnusual != 0
	if source := tag >> tallyBits; source != 1 {
		t.origin = c.origin(r, source-2)
	}
	if unusual {
		t.floor = r.Int()
	}
	if unusual || !of.base.exists {
		name := r.Uint()
		if t.first, t.born = name>>1, name&1 != 0; t.origin == of.Dot.Origin {
			t.first = (of.Dot.Seq - t.first) & math.MaxInt64
		}
	}
	if t.sum.low = int64(t.count); tag&tallySumIsCount == 0 {
		t.sum.low = c.from(r, sums).Int()
	}
	if unusual {
		t.sum = readWide(t.sum.low, r)
	}
	return t
}
