package record

import (
	"bytes"

	"atoll/internal/frontier"
	"atoll/internal/wire"
)

// Most states are plain: one origin has set the key to the Known value. A Coder
// with Writers, which is for memory only, doubles other states' counts and writes these as
//
//	plain = (number in Writers of origin number and writer) × 2 + 1, seq, stamp

func (c *Coder) isPlain(s State) bool {
	if len(s.context) != 1 || len(s.siblings) != 1 {
		return false
	}
	only := &s.siblings[0]
	return len(only.tallies) == 0 && only.base.exists && bytes.Equal(only.base.value, c.Known)
}

func (c *Coder) appendPlain(b []byte, w *Write) []byte {
	source := c.Writers.intern(c.number(w.Dot.Origin)<<32 | uint64(w.Writer))
	b = c.appendStamp(wire.AppendUint(wire.AppendUint(b, source<<1|1), w.Dot.Seq), w.Stamp)
	c.Stamp = w.Stamp
	return b
}

func (c *Coder) readPlain(r *wire.Reader, number uint64) State {
	source := c.Writers.lookup(r, number)
	d := frontier.Dot{Origin: c.origin(r, source>>32), Seq: r.Uint()}
	c.Stamp = c.readStamp(r)
	c.dots, c.siblings = append(c.dots, d), append(c.siblings, Sibling{})
	s := &c.siblings[len(c.siblings)-1]
	s.Write = Write{d, c.Stamp, Writer(source)}
	s.base.dot, s.base.stamp, s.base.value, s.base.exists = d, c.Stamp, c.Known, true
	return State{c.dots[len(c.dots)-1:], c.siblings[len(c.siblings)-1:]}
}
