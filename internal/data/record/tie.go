package record

import (
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// A key's state can reach a node ahead of the record that made it: in a later write's entry, or in a
// parcel from a node that got it so. A value therefore names its ties: every write of several keys that it
// rests on. A node that lacks one of those records may have only part of that write.
//
// Ties are ranges, from the key's first such write in a log to its last. So they also name records of other
// keys, but do not grow with the number of writes. See journal/decisions/whole-reads.md.

// maxTiesInLog bounds the ranges of one log. There are several only where an island has lacked the records between them.
const maxTiesInLog = 8

// Ties covers the writes of several keys that the value of s rests on. It points into s.
func (s State) Ties() frontier.Frontier { return s.winner().ties }

// BorrowedTies is the part of Ties that is past all the writes of s. Those are of other keys, from which its value was made.
func (s State) BorrowedTies() frontier.Frontier {
	if ties := s.Ties(); len(ties) > 0 && !s.IsZero() {
		return ties.Minus(s.Past())
	}
	return nil
}

// TiedTo has nothing but ties. It stands for the rows under a head, which any of those records may have changed.
func TiedTo(records frontier.Frontier) State { return State{siblings: []Sibling{{ties: records}}} }

// TiesAt is the most that a write at dot can be tied to, besides itself. It is empty for most keys.
func (s State) TiesAt(dot frontier.Dot, several bool) (ties frontier.Frontier) {
	for i := range s.siblings {
		if own := s.siblings[i].ties; len(ties) == 0 {
			ties = own
		} else {
			ties = ties.Union(own)
		}
	}
	if i := slices.IndexFunc(ties, func(r frontier.Range) bool { return r.Origin == dot.Origin }); several && i >= 0 {
		return ties.Add(frontier.Range{Origin: dot.Origin, First: ties[i].First, Last: dot.Seq})
	}
	return ties
}

// tiesAfter is the ties of the value that op puts in the place of winner, and of the losers in s.
// What the island lacks is left out, unless op depends on the old value. So an island frees a key by setting it.
func (s State) tiesAfter(op *Op, dot frontier.Dot, winner *Sibling) frontier.Frontier {
	ties := s.TiesAt(dot, op.Several).Minus(op.Absent) // a copy, since s may be on loan
	if op.Kind == Incr || op.Kind == Expire || op.Cond != Always {
		ties = ties.Union(winner.ties)
	}
	if op.Several {
		ties = ties.Add(only(dot))
	}
	if op.RestsOn != nil {
		ties = slices.Clone(ties.Union(*op.RestsOn))
	}
	return coarsened(ties) // that can refuse a read, but never tear one
}

// coarsened joins the oldest ranges of each log that has too many, in place.
func coarsened(f frontier.Frontier) frontier.Frontier {
	for i := len(f) - 1 - maxTiesInLog; i >= 0; i-- {
		if f[i].Origin == f[i+maxTiesInLog].Origin {
			f[i].Last = f[i+1].Last
			f = slices.Delete(f, i+1, i+2)
		}
	}
	return f
}

func only(d frontier.Dot) frontier.Range {
	return frontier.Range{Origin: d.Origin, First: d.Seq, Last: d.Seq}
}

func lastOf(r frontier.Range) frontier.Dot { return frontier.Dot{Origin: r.Origin, Seq: r.Last} }

// The forms of a sibling's ties.
const (
	noTie mask = iota
	tiedToBase
	tiedToDot
	tiedToRanges // count, then for each: last dot, length − 1
)

func (s *Sibling) tieForm() mask {
	switch {
	case len(s.ties) == 0:
		return noTie
	case s.ties.Len() > 1:
		return tiedToRanges
	case s.ties[0] == only(s.base.dot):
		return tiedToBase
	}
	return tiedToDot
}

func (c *Coder) appendTie(b []byte, of *Sibling, form mask) []byte {
	switch form {
	case tiedToDot:
		b = c.AppendDot(b, lastOf(of.ties[0]))
	case tiedToRanges:
		b = wire.AppendUint(b, uint64(len(of.ties)))
		for _, r := range of.ties {
			b = wire.AppendUint(c.AppendDot(b, lastOf(r)), r.Last-r.First)
		}
	}
	return b
}

func (c *Coder) readTie(r *wire.Reader, into *Sibling, form mask) {
	switch form {
	case tiedToBase:
		c.addTie(r, into, into.base.dot, 0)
	case tiedToDot:
		c.addTie(r, into, c.ReadDot(r), 0)
	case tiedToRanges:
		for n := r.Count(); n > 0 && r.Err() == nil; n-- {
			c.addTie(r, into, c.ReadDot(r), r.Uint())
		}
	}
}

// addTie adds last, and so many records before it, to the sibling that is being read.
func (c *Coder) addTie(r *wire.Reader, into *Sibling, last frontier.Dot, before uint64) {
	tie, had := frontier.Range{Origin: last.Origin, First: last.Seq - before, Last: last.Seq}, len(into.ties)
	if before >= last.Seq || had > 0 && CompareDots(lastOf(into.ties[had-1]), frontier.Dot{Origin: tie.Origin, Seq: tie.First - 1}) >= 0 {
		r.Fail()
		return
	}
	c.ties = append(c.ties, tie)
	into.ties = slices.Clip(c.ties[len(c.ties)-had-1:])
}
