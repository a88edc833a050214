package record

import "cmp"

// A renewal pins its string above the write in doubt, but must not undo another app's SET or DEL, such as a logout.
// So the pin says whose the doubt is, and a later value that is surely somebody else's takes the same rank.

// A Doubter is a session, and the nodes through which it may have sent a write in doubt. The zero Doubter may be anybody.
type Doubter struct {
	session uint64
	nodes   uint64 // three bits for each
}

// DoubterOf is that of a session, which may be 0, on a node.
func DoubterOf(session uint64, node Writer) Doubter { return Doubter{session: session}.With(node) }

// With adds a node.
func (d Doubter) With(node Writer) Doubter {
	hash := Digest(1).With(uint64(node)) >> 32
	d.nodes |= 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64)
	return d
}

func (d Doubter) or(other Doubter) Doubter {
	if d.nodes == 0 || other.nodes == 0 || d.session != other.session {
		return Doubter{}
	}
	return Doubter{d.session, d.nodes | other.nodes}
}

func (op *Op) doubter() Doubter { return *cmp.Or(op.Doubter, &noPin.by) }

// mayHaveSet reports whether the base of s can be the write in doubt. A counter names only the writer of its last increment.
func (d Doubter) mayHaveSet(s *Sibling) bool {
	return d.nodes == 0 || len(s.tallies) > 0 || d.With(s.Writer) == d || d.session != 0 && s.base.author.is(AuthorOf(d.session, s.Writer))
}

// yieldsTo reports whether the pin of s must leave another sibling above it.
func (s *Sibling) yieldsTo(other *Sibling) bool {
	return s.base.isRaisedString() && other.base.kind == TypeString && !other.base.isStock() &&
		s.base.stamp < other.base.stamp && other.base.overwrites() < s.base.overwrites() && !s.base.pin.by.mayHaveSet(other)
}

func (a *base) isRaisedString() bool { return a.kind == TypeString && a.rank() > a.stamp }

// tieBreak orders the bases of one rank. The strings that pins have raised to it all tie, and go by their own stamps.
// Any of them may follow any other as the winner, so their versions start with no dot.
func (a *base) tieBreak() baseID {
	if a.isRaisedString() {
		return baseID{}
	}
	return a.id()
}

func (a baseID) compare(b baseID) int {
	return cmp.Or(CompareDots(a.dot, b.dot), cmp.Compare(a.era, b.era))
}
