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

// A Sibling is a key as one write left it. Its dot decides all its content, until a host marks it as ended, though an entry may leave out its value.
// A cell is a sibling of a string or of a row. The others are opaque: they are a collection's head, which only head.go reads.
type Sibling struct {
	Write
	base    base
	tallies []tally // sorted; empty unless the base has been counted on

	// A history keeps none of these.
	life    *life              // nil unless the cell has had a deadline, a pin, or an earlier life beside it
	in      membership         // of a row's cell
	saw     *[]frontier.Dot    // of a row's count from nothing: the row's context when that began. It is never changed in place
	hold    *hold              // of a blocked pop's tomb; see row_hold.go
	ties    frontier.Frontier  // see tie.go
	shares  []share            // see claim.go; sorted
	score   float64            // 0, unless it has more digits than the tallies; see CountScore
	cleared *frontier.Frontier // only from a disk format before 8: the records whose rows it deleted

	// Only a history has these.
	loss loss
	node *string // see Conflict.Node
}

// A base is the last Set or Del under a sibling. The zero base is "never set".
type base struct {
	dot    frontier.Dot
	stamp  int64
	branch int64 // tells apart values of one Set that cannot add up; see overText and lapsed
	value  []byte
	exists bool   // it has the value of a Set. A count that began after that had expired does not
	dated  bool   // see stream_rows.go
	aged   bool   // it has lost too long ago to be listed; see Without. No encoding has this
	kind   Type   // if it is no string, the sibling is opaque
	author Author // see claim.go; a history does not keep it
}

func (a *base) rank() rank { return rank{a.stamp, a.dot} }

// compare is the merge rule: the greater base wins.
func (a *base) compare(b *base) int {
	if a.rank() != b.rank() {
		return a.rank().compare(b.rank())
	}
	return cmp.Compare(a.branch, b.branch)
}

// bare is a without its value.
func (a *base) bare() base { return base{dot: a.dot, stamp: a.stamp, branch: a.branch} }

// A baseID tells the bases of one key apart.
type baseID struct {
	dot    frontier.Dot
	branch int64
}

func (a *base) id() baseID { return baseID{a.dot, a.branch} }

func (a *base) isText() bool {
	_, isNumber := a.number()
	return a.exists && !isNumber
}

func (s *Sibling) isOpaque() bool { return s.base.kind != TypeString }

// isBase reports whether the write of s is the Set or Del under it.
func (s *Sibling) isBase() bool { return len(s.tallies) == 0 && s.Dot == s.base.dot }

// exists reports whether s has a value, and is not marked as ended.
func (s *Sibling) exists() bool { return !s.life.isMarked() && (s.base.exists || len(s.tallies) > 0) }

// signer is that of the last write of s, with the author of its base.
func (s *Sibling) signer() signer { return signer{s.Stamp, s.Writer, s.base.author} }

// Clone is a copy of s that shares no memory with it.
func (s Sibling) Clone() Sibling {
	one := [1]Sibling{s}
	detachAll(one[:])
	return one[0]
}

// detachAll gives siblings their own copies of all that they point to. Their lives and tallies take two allocations.
func detachAll(siblings []Sibling) {
	lives, tallies := 0, 0
	for i := range siblings {
		lives, tallies = lives+int(flag(siblings[i].life != nil, 1)), tallies+len(siblings[i].tallies)
	}
	rooms, room := make([]lifeRoom, lives), make([]tally, 0, tallies)
	for i := range siblings {
		s := &siblings[i]
		s.base.value, s.ties, s.shares = bytes.Clone(s.base.value), slices.Clone(s.ties), slices.Clone(s.shares)
		if first := len(room); s.tallies != nil {
			room = append(room, s.tallies...)
			s.tallies = slices.Clip(room[first:])
		}
		if s.life != nil {
			s.life, rooms = s.life.cloneIn(&rooms[0]), rooms[1:]
		}
	}
}

// String gives all of s, for a test's or a simulator's report.
func (s Sibling) String() string {
	return fmt.Sprint(s.Write, s.base, s.tallies, s.in, s.seen(), s.ties, s.loss, *cmp.Or(s.life, &noLife))
}

// Size is the memory that s points to.
func (s *Sibling) Size() int {
	return len(s.base.value) + 40*len(s.tallies) + 64*len(s.shares) + 24*len(s.ties)
}

// value is what a read of s gives. A counter's text is appended to buf.
func (s *Sibling) value(buf []byte) ([]byte, bool) {
	if s.life.isMarked() {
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

// compareCells puts the greatest base first, and on one base the latest write.
func compareCells(a, b *Sibling) int {
	return cmp.Or(b.base.compare(&a.base), b.rank().compare(a.rank()))
}

// group folds losers that share a base into one, under the latest of their writes, and sorts the groups from the greatest down.
func group(losers []Sibling) []Sibling {
	if len(losers) < 2 {
		return losers
	}
	sorted := slices.Clone(losers)
	slices.SortFunc(sorted, func(a, b Sibling) int { return compareCells(&a, &b) })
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

// fold adds the value and the increments of another cell to s.
func (s *Sibling) fold(other *Sibling) {
	if other.rank().compare(s.rank()) > 0 {
		s.Write, s.score = other.Write, other.score
	}
	if other.base.exists && !s.base.exists {
		s.base = other.base
	}
	s.ties = s.ties.Union(other.ties)
	if s.base.isStock() {
		s.foldStock(other)
	} else {
		s.tallies = mergeTallies(s.tallies, other.tallies)
	}
}
