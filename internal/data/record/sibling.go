package record

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"atoll/internal/data/frontier"
)

// A Writer says where a write was made: a hash of the node's ID.
type Writer uint32

// WriterOf is the Writer of a node.
func WriterOf(nodeID string) Writer { return Writer(xxh3.HashString(nodeID)) }

// A Write is what a host adds to an Op when it orders it.
type Write struct {
	Dot    frontier.Dot
	Stamp  int64 // mesh time, in Unix milliseconds
	Writer Writer
}

// A Sibling is a key as one write left it. Its dot decides all its content.
type Sibling struct {
	Write
	base    base
	tallies []tally           // sorted by origin and floor; empty unless the base has been counted on
	ties    frontier.Frontier // see tie.go; a history does not keep them
	shares  []share           // see claim.go; sorted, and a history does not keep them
	life    *life             // nil unless the base has had a deadline; a history does not keep it
	score   float64           // 0, unless it has more digits than the tallies; see CountScore. A history does not keep it
	loss    loss              // only in a history
	node    *string           // likewise; see Conflict.Node

	deletedRows, expiredRows *frontier.Frontier // see deleted_rows.go; they are never changed in place, and a history does not keep them
}

// A base is the last Set or Del under a sibling. The zero base is "never set".
type base struct {
	dot    frontier.Dot
	stamp  int64
	era    int64 // 0, unless that value has ended and counting has gone on; see reborn
	value  []byte
	pin    *pin   // see pin.go
	spent  *spent // see windows.go
	exists bool
	author Author // see claim.go; a history does not keep it
	kind   Type   // if it is no string, value is an extent; see head.go
	empty  bool   // it is a head with no member
	dated  bool   // see stream_rows.go
	step   bool   // it is no value, but a step of the version; see chore.go
}

// A tally is all the increments that one origin has made on one base, or with one floor. An origin
// sees its own increments, so the tally with the greater count includes the other.
type tally struct {
	origin frontier.Origin
	floor  int64 // 0, or above the base's stamp; see floor.go
	window int64 // 0, or 1 more than the lesser era in which it was counted; see windows.go. It then has no floor
	count  uint64
	sum    wide
}

// originNamed is for a tally that every host must make alike. It is clear of the reserved origins.
func originNamed(d Digest) frontier.Origin { return 1 + frontier.Origin(d>>1) }

// compareTallies is 0 for two of which one includes the other.
func compareTallies(a, b tally) int {
	return cmp.Or(compareSources(a, b), cmp.Compare(a.window, b.window))
}

// compareSources leaves out the windows.
func compareSources(a, b tally) int {
	return cmp.Or(cmp.Compare(a.origin, b.origin), cmp.Compare(a.floor, b.floor))
}

// CompareDots orders dots by origin, then by sequence number.
func CompareDots(a, b frontier.Dot) int {
	return cmp.Or(cmp.Compare(a.Origin, b.Origin), cmp.Compare(a.Seq, b.Seq))
}

// compare is the merge rule: the greater base wins.
func (a *base) compare(b *base) int {
	unpinned := a.compareUnpinned(b)
	if a.pin == nil && b.pin == nil || unpinned == 0 {
		return unpinned
	}
	return cmp.Or(cmp.Compare(a.rank(), b.rank()), a.tieBreak().compare(b.tieBreak()), unpinned)
}

func (a *base) compareUnpinned(b *base) int {
	return cmp.Or(cmp.Compare(a.stamp, b.stamp), a.id().compare(b.id()))
}

// A baseID tells the bases of one key apart.
type baseID struct {
	dot frontier.Dot
	era int64
}

func (a *base) id() baseID { return baseID{a.dot, a.era} }

// isBase reports whether the write of s is the Set or Del under it.
func (s *Sibling) isBase() bool { return len(s.tallies) == 0 && s.Dot == s.base.dot }

// Clone is a copy of s that shares no memory with it.
func (s Sibling) Clone() Sibling {
	s.base.value, s.tallies, s.ties = bytes.Clone(s.base.value), slices.Clone(s.tallies), slices.Clone(s.ties)
	s.life, s.shares = s.life.clone(), slices.Clone(s.shares)
	return s
}

// String gives all of s, for a test's or a simulator's report.
func (s Sibling) String() string {
	pinned, spent, asleep := *s.base.pinned(), s.base.spent.all(), s.base.spent.asleep()
	s.base.pin, s.base.spent = nil, nil
	return fmt.Sprint(s.Write, s.base, pinned, spent, asleep, s.tallies, s.ties, s.loss, *cmp.Or(s.life, new(life)))
}

// Size is the memory that s points to.
func (s *Sibling) Size() int {
	return len(s.base.value) + 40*len(s.tallies) + 64*len(s.shares) + 24*len(s.ties) + 64*len(s.base.spent.asleep())
}

// value is what a read of s gives. A counter's text is appended to buf.
func (s *Sibling) value(buf []byte) ([]byte, bool) {
	if s.life.did(ended) || s.base.empty {
		return nil, false
	}
	if len(s.tallies) == 0 {
		return s.base.value, s.base.exists
	}
	if s.score != 0 && s.hasScore() {
		return AppendScore(buf, s.score), true
	}
	return s.total().appendText(buf), true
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

// group folds siblings that share a base into one, under the latest of their
// writes, and sorts the groups from the winner down.
func group(siblings []Sibling) []Sibling {
	if len(siblings) < 2 {
		return siblings
	}
	sorted := withoutSteps(slices.Clone(siblings))
	sharePins(sorted)
	slices.SortFunc(sorted, func(a, b Sibling) int {
		return cmp.Or(b.base.compare(&a.base), cmp.Compare(b.Stamp, a.Stamp), CompareDots(b.Dot, a.Dot))
	})
	groups := sorted[:1]
	for _, s := range sorted[1:] {
		if last := &groups[len(groups)-1]; last.base.compare(&s.base) == 0 {
			last.fold(&s)
		} else {
			groups = append(groups, s)
		}
	}
	return groups
}

// fold adds another write on the same base to s.
func (s *Sibling) fold(other *Sibling) {
	if s.base.kind != TypeString {
		s.foldHead(other)
		return
	}
	s.ties = s.ties.Union(other.ties)
	spent := s.base.spent
	if other.base.spent != nil {
		spent = spent.folded(other.base.spent)
	}
	s.foldLife(other)
	if s.base.spent = spent; s.base.isStock() {
		s.foldStock(other)
	} else {
		s.tallies = mergeTallies(s.tallies, other.tallies)
	}
}

func mergeTallies(a, b []tally) []tally {
	all := sortedTogether(a, b, func(a, b tally) int {
		if a.origin != b.origin {
			return cmp.Compare(a.origin, b.origin)
		}
		return cmp.Or(compareTallies(a, b), cmp.Compare(b.count, a.count), cmp.Compare(a.sum.low, b.sum.low), cmp.Compare(a.sum.fraction, b.sum.fraction)) // only starts can tie and differ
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
