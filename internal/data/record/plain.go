package record

import (
	"bytes"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// Most states are plain: one origin has set the key to the Known value. A Coder
// that is Short, which is for a store's cells, doubles other states' counts and writes these as
//
//	plain = (origin number × 8 + marks) × 2 + 1, seq, stamp, writer,
//	        and if plainRange: distance back to the last tie, and from there to the first,
//	        and if plainAuthor: author

// The marks of a plain state that has ties, or an author.
const (
	plainTied  = 1 << iota // to its own write alone
	plainRange             // to another range of its log
	plainAuthor
	plainMarks
)

func (c *Coder) isPlain(s State) bool {
	if len(s.context()) != 1 || len(s.siblings) != 1 || s.siblings[0].Dot != s.context()[0] {
		return false
	}
	one := &s.siblings[0]
	return one.isBase() && one.base.exists && one.mask()&^hasAuthor == one.tieForm() &&
		(len(one.ties) == 0 || len(one.ties) == 1 && one.ties[0].Origin == one.Dot.Origin) && bytes.Equal(one.base.value, c.Known)
}

func (c *Coder) appendPlain(b []byte, w *Sibling) []byte {
	source := c.number(w.Dot.Origin) * plainMarks
	if len(w.ties) > 0 && w.ties[0] == only(w.Dot) {
		source |= plainTied
	} else if len(w.ties) > 0 {
		source |= plainRange
	}
	if w.base.author != 0 {
		source |= plainAuthor
	}
	b = w.Writer.append(c.appendStamp(wire.AppendUint(wire.AppendUint(b, source<<1|1), w.Dot.Seq), w.Stamp))
	if c.Stamp = w.Stamp; source&plainRange != 0 {
		b = wire.AppendUint(wire.AppendUint(b, w.Dot.Seq-w.ties[0].Last), w.ties[0].Len()-1)
	}
	if source&plainAuthor != 0 {
		b = w.base.author.append(b)
	}
	return b
}

func (c *Coder) readPlain(r *wire.Reader, source uint64, oldFormat bool) State {
	d := frontier.Dot{Origin: c.origin(r, source/plainMarks), Seq: r.Uint()}
	c.Stamp = c.readStamp(r)
	c.dots, c.siblings = append(c.dots, d), append(c.siblings, Sibling{})
	s := &c.siblings[len(c.siblings)-1]
	s.Write = Write{d, c.Stamp, readWriter(r)}
	s.base.dot, s.base.stamp, s.base.value, s.base.exists = d, c.Stamp, c.Known, true
	if source&plainTied != 0 {
		c.addTie(r, s, d, 0)
	} else if source&plainRange != 0 {
		c.addTie(r, s, frontier.Dot{Origin: d.Origin, Seq: d.Seq - r.Uint()}, r.Uint())
	}
	if source&plainAuthor != 0 && oldFormat {
		s.base.author = readOldAuthor(r)
	} else if source&plainAuthor != 0 {
		s.base.author = readAuthor(r)
	}
	return c.stateSince(len(c.dots)-1, len(c.siblings)-1)
}
