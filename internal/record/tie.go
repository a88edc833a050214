package record

import (
	"atoll/internal/frontier"
	"atoll/internal/wire"
)

// A key's state can reach a node ahead of the record that made it: in a later write's entry, or in a
// parcel from a node that got it so. A value therefore names its tie: the write of several keys that it
// rests on. A node that lacks that record may have only part of the write.

// Tie is the write of several keys that the value of s rests on, or the zero Dot.
func (s State) Tie() frontier.Dot { return s.winner().base.tie }

// Ties yields the ties of all siblings, the losers' too.
func (s State) Ties(yield func(frontier.Dot) bool) {
	for i := range s.siblings {
		if tie := s.siblings[i].base.tie; tie.Seq > 0 && !yield(tie) {
			return
		}
	}
}

// tieAfter is the tie of the value that op puts in the place of s. An increment keeps its base, and so its tie.
func (s *Sibling) tieAfter(op Op, w Write) frontier.Dot {
	switch {
	case op.Several:
		return w.Dot
	case op.Cond != Always && op.Tie.Seq == 0: // it took effect because of that write
		return s.base.tie
	}
	return op.Tie
}

// The forms of a tie.
const (
	noTie mask = iota
	tiedToBase
	tiedToDot
)

func (s *Sibling) tieForm() mask {
	switch s.base.tie {
	case frontier.Dot{}:
		return noTie
	case s.base.dot:
		return tiedToBase
	}
	return tiedToDot
}

func (c *Coder) appendTie(b []byte, of *Sibling, form mask) []byte {
	if form == tiedToDot {
		return c.AppendDot(b, of.base.tie)
	}
	return b
}

func (c *Coder) readTie(r *wire.Reader, into *Sibling, form mask) {
	switch form {
	case noTie:
	case tiedToBase:
		into.base.tie = into.base.dot
	case tiedToDot:
		into.base.tie = c.ReadDot(r)
	default:
		r.Fail()
	}
}
