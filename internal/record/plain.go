package record

import (
	"bytes"

	"atoll/internal/frontier"
	"atoll/internal/wire"
)

// Most states are plain: one origin has set the key to the Known value. A Coder
// with Writers, which is for memory only, doubles other states' counts and writes these as
//
//	plain = (number in Writers of origin number, writer and plainTied) × 2 + 1, seq, stamp

// plainTied marks a plain state that is tied to its own write.
const plainTied = 1 << 63

func (c *Coder) isPlain(s State) bool {
	if len(s.context) != 1 || len(s.siblings) != 1 {
		return false
	}
	only := &s.siblings[0]
	return len(only.tallies) == 0 && only.base.exists && only.mask() <= tiedToBase && bytes.Equal(only.base.value, c.Known)
}

func (c *Coder) appendPlain(b []byte, w *Write, tied bool) []byte {
	source := c.number(w.Dot.Origin)<<32 | uint64(w.Writer)
	if tied {
		source |= plainTied
	}
	source = c.Writers.intern(source)
	b = c.appendStamp(wire.AppendUint(wire.AppendUint(b, source<<1|1), w.Dot.Seq), w.Stamp)
	c.Stamp = w.Stamp
	return b
}

func (c *Coder) readPlain(r *wire.Reader, number uint64) State {
	source := c.Writers.lookup(r, number)
	d := frontier.Dot{Origin: c.origin(r, source&^plainTied>>32), Seq: r.Uint()}
	c.Stamp = c.readStamp(r)
	c.dots, c.siblings = append(c.dots, d), append(c.siblings, Sibling{})
	s := &c.siblings[len(c.siblings)-1]
	s.Write = Write{d, c.Stamp, Writer(source)}
	s.base.dot, s.base.stamp, s.base.value, s.base.exists = d, c.Stamp, c.Known, true
	if source&plainTied != 0 {
		s.base.tie = d
	}
	return State{c.dots[len(c.dots)-1:], c.siblings[len(c.siblings)-1:]}
}
