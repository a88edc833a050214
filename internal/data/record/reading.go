package record

import (
	"bytes"

	"atoll/internal/data/wire"
)

// A Reading is an encoded state that starts with what a read of it gives. So a cache
// can answer from it, and remember it, without decoding the state:
//
//	value length + 1 (0 if none), value, when it is due, if ever how much later its deadline is,
//	its type if the value may be a head, origins, state
//
// The state refers to the value, and does not repeat it. Other bytes may follow.
type Reading []byte

// A ReadingMaker is memory for one Reading at a time. Its zero value is ready.
type ReadingMaker struct {
	coder          Coder
	state, reading []byte
	number         [20]byte
}

// Of is the Reading of s. It is valid until the next call.
func (m *ReadingMaker) Of(s State) Reading {
	value, exists := s.Value(m.number[:0])
	b := append(m.reading[:0], 0)
	if exists {
		b = appendShown(b[:0], value)
	}
	c := &m.coder
	c.Origins.reset()
	c.Stamp, c.Known = 0, value
	m.state = c.AppendState(m.state[:0], s)
	c.Known = nil
	due := s.Due()
	if b = wire.AppendInt(b, due); due != 0 {
		b = wire.AppendInt(b, s.Deadline()-due)
	}
	if MayBeHead(value) {
		b = append(b, byte(s.Type()))
	}
	m.reading = append(c.Origins.Append(b), m.state...)
	return m.reading
}

// ReadingStart is how the Reading of a state with this value begins.
func ReadingStart(value []byte) []byte { return appendShown(nil, value) }

func appendShown(b, value []byte) []byte {
	return append(wire.AppendUint(b, uint64(len(value))+1), value...)
}

// Value is that of the state, with its Deadline and Due. It points into g.
func (g Reading) Value() (value []byte, exists bool, deadline, due int64) {
	return readShown(wire.NewReader(g))
}

func readShown(r *wire.Reader) (value []byte, exists bool, deadline, due int64) {
	if n := r.Uint(); n > 0 {
		value, exists = r.Take(int(n-1)), true
	}
	if due = r.Int(); due != 0 {
		deadline = due + r.Int()
	}
	return value, exists, deadline, due
}

// Type is that of the state, which has this value.
func (g Reading) Type(value []byte) Type {
	if !MayBeHead(value) {
		return TypeString
	}
	r := wire.NewReader(g)
	readShown(r)
	return Type(r.Byte()) % Types
}

// State shares no memory with g.
func (g Reading) State() State {
	var c Coder
	c.Reserve()
	return Reading(bytes.Clone(g)).Lend(&c)
}

// Lend is State with no allocation. The state points into g and c, and is valid until c is used again.
func (g Reading) Lend(c *Coder) State {
	r := wire.NewReader(g)
	value, _, _, _ := readShown(r)
	if MayBeHead(value) {
		r.Byte()
	}
	c.Recycle()
	c.Known, c.Origins, c.Stamp = value, ReadTable(r), 0
	return c.ReadState(r)
}
