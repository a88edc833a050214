package record

import (
	"bytes"
	"math"

	"atoll/internal/frontier"
	"atoll/internal/wire"
)

// A Coder writes and reads states against what both ends already know, so that
// batches, chunks and the store's memory share one compact format:
//
//	state   = count, then for each origin in order: dot, and the rest of a sibling unless replaced
//	dot     = origin number × 4 + form, seq
//	sibling = dot, stamp, writer, then by form: set: value; deleted: nothing; counter: base, tallies
//	base    = 0 if never set; else dot, its stamp's distance from the sibling's, value if set
//	tallies = count, then for each: origin number, count, sum in two parts
//	value   = 0 for Known; else length + 1, bytes
//
// The reader's exported fields must start as the writer's did, but for Origins,
// which must be as the writer's ended. What is read points into the input, and
// into the Coder until Recycle.
type Coder struct {
	Origins Table
	Own     frontier.Dot // origin number 0; its seqs are written as distances from this one
	Stamp   int64        // stamps are written as distances from this one, and replace it
	Known   []byte       // a value that need not be written

	dots     []frontier.Dot
	siblings []Sibling
	tallies  []tally
}

const (
	formNone = iota // a replaced write, a bare dot, or the base "never set"
	formSet
	formDeleted
	formCounter
)

// Recycle lets c reuse the memory of all that it has read, which becomes invalid.
func (c *Coder) Recycle() { c.dots, c.siblings, c.tallies = c.dots[:0], c.siblings[:0], c.tallies[:0] }

// Append appends an encoding of s that stands alone. Equal states give equal bytes.
func (s State) Append(b []byte) []byte {
	var c Coder
	body := c.AppendState(nil, s)
	return append(c.Origins.Append(b), body...)
}

// ReadState reads what State.Append wrote. The State points into r's bytes.
func ReadState(r *wire.Reader) State {
	c := Coder{Origins: ReadTable(r)}
	return c.ReadState(r)
}

// AppendState appends s.
func (c *Coder) AppendState(b []byte, s State) []byte {
	b = wire.AppendUint(b, uint64(len(s.context)))
	live := s.siblings
	for _, d := range s.context {
		if len(live) > 0 && live[0].Dot == d {
			b, live = c.AppendSibling(b, &live[0]), live[1:]
		} else {
			b = c.AppendDot(b, d)
		}
	}
	return b
}

// ReadState reads what AppendState wrote.
func (c *Coder) ReadState(r *wire.Reader) State {
	firstDot, firstSibling := len(c.dots), len(c.siblings)
	var last frontier.Origin
	for n := r.Count(); n > 0; n-- {
		d, form := c.readDot(r)
		if d.Origin <= last {
			r.Fail()
			break
		}
		last = d.Origin
		c.dots = append(c.dots, d)
		if form != formNone {
			c.readSibling(r, d, form)
		}
	}
	if r.Err() != nil || len(c.dots) == firstDot {
		return State{}
	}
	return State{c.dots[firstDot:], c.siblings[firstSibling:]}
}

// AppendSibling appends s.
func (c *Coder) AppendSibling(b []byte, s *Sibling) []byte {
	form := s.base.form()
	if len(s.tallies) > 0 {
		form = formCounter
	}
	b = wire.AppendInt(c.appendDot(b, s.Dot, form), s.Stamp-c.Stamp)
	c.Stamp = s.Stamp
	b = append(b, byte(s.Writer), byte(s.Writer>>8), byte(s.Writer>>16), byte(s.Writer>>24))
	if form != formCounter {
		return c.appendValue(b, &s.base)
	}
	if s.base.dot.Origin == 0 {
		b = append(b, formNone)
	} else {
		b = wire.AppendInt(c.appendDot(b, s.base.dot, s.base.form()), s.Stamp-s.base.stamp)
		b = c.appendValue(b, &s.base)
	}
	b = wire.AppendUint(b, uint64(len(s.tallies)))
	for _, t := range s.tallies {
		b = wire.AppendUint(wire.AppendUint(b, c.number(t.origin)), t.count)
		b = wire.AppendInt(wire.AppendInt(b, t.sum.low), t.sum.wraps)
	}
	return b
}

// ReadSiblings reads what n calls of AppendSibling wrote.
func (c *Coder) ReadSiblings(r *wire.Reader, n int) []Sibling {
	first := len(c.siblings)
	for ; n > 0 && r.Err() == nil; n-- {
		d, form := c.readDot(r)
		c.readSibling(r, d, form)
	}
	return c.siblings[first:len(c.siblings):len(c.siblings)]
}

// readSibling reads what follows a sibling's dot, and adds it to c.siblings.
func (c *Coder) readSibling(r *wire.Reader, d frontier.Dot, form uint64) {
	c.Stamp += r.Int()
	w := r.Take(4)
	if w == nil || form == formNone || c.Stamp < 0 {
		r.Fail()
		return
	}
	c.siblings = append(c.siblings, Sibling{})
	s := &c.siblings[len(c.siblings)-1]
	s.Write = Write{d, c.Stamp, Writer(w[0]) | Writer(w[1])<<8 | Writer(w[2])<<16 | Writer(w[3])<<24}
	if form != formCounter {
		s.base.dot, s.base.stamp = d, c.Stamp
		c.readValue(r, &s.base, form)
		return
	}
	if head := r.Uint(); head != formNone {
		s.base.dot, form = c.finishDot(r, head)
		s.base.stamp = s.Stamp - r.Int()
		c.readValue(r, &s.base, form)
		if form == formNone || form == formCounter || s.base.stamp < 0 {
			r.Fail()
		}
	}
	s.tallies = c.readTallies(r)
}

func (c *Coder) readTallies(r *wire.Reader) []tally {
	first := len(c.tallies)
	var last frontier.Origin
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		t := tally{c.origin(r, r.Uint()), r.Uint(), wide{r.Int(), r.Int()}}
		if t.origin <= last || t.count == 0 {
			r.Fail()
		}
		last = t.origin
		c.tallies = append(c.tallies, t)
	}
	if len(c.tallies) == first {
		r.Fail()
	}
	return c.tallies[first:]
}

func (a *base) form() uint64 {
	if a.exists {
		return formSet
	}
	return formDeleted
}

func (c *Coder) appendValue(b []byte, from *base) []byte {
	switch {
	case !from.exists:
		return b
	case bytes.Equal(from.value, c.Known):
		return append(b, 0)
	}
	return append(wire.AppendUint(b, uint64(len(from.value))+1), from.value...)
}

func (c *Coder) readValue(r *wire.Reader, into *base, form uint64) {
	if form != formSet {
		return
	}
	into.value, into.exists = c.Known, true
	if n := r.Uint(); n > MaxValueBytes+1 {
		r.Fail()
	} else if n > 0 {
		into.value = r.Take(int(n - 1))
	}
}

// AppendDot appends d.
func (c *Coder) AppendDot(b []byte, d frontier.Dot) []byte { return c.appendDot(b, d, formNone) }

// ReadDot reads what AppendDot wrote.
func (c *Coder) ReadDot(r *wire.Reader) frontier.Dot {
	d, form := c.readDot(r)
	if form != formNone {
		r.Fail()
	}
	return d
}

func (c *Coder) appendDot(b []byte, d frontier.Dot, form uint64) []byte {
	number := c.number(d.Origin)
	b = wire.AppendUint(b, number<<2|form)
	if number == 0 {
		return wire.AppendInt(b, int64(c.Own.Seq-d.Seq))
	}
	return wire.AppendUint(b, d.Seq)
}

func (c *Coder) readDot(r *wire.Reader) (d frontier.Dot, form uint64) {
	return c.finishDot(r, r.Uint())
}

func (c *Coder) finishDot(r *wire.Reader, head uint64) (d frontier.Dot, form uint64) {
	d.Origin = c.origin(r, head>>2)
	if head>>2 == 0 {
		d.Seq = c.Own.Seq - uint64(r.Int())
	} else {
		d.Seq = r.Uint()
	}
	if d.Origin == 0 || d.Seq == 0 || d.Seq > math.MaxInt64 {
		r.Fail()
	}
	return d, head & 3
}

func (c *Coder) number(o frontier.Origin) uint64 {
	if o == c.Own.Origin {
		return 0
	}
	return c.Origins.intern(uint64(o)) + 1
}

func (c *Coder) origin(r *wire.Reader, number uint64) frontier.Origin {
	if number == 0 {
		return c.Own.Origin
	}
	return frontier.Origin(c.Origins.lookup(r, number-1))
}
