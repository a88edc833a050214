package record

import (
	"encoding/binary"

	"atoll/internal/data/wire"
)

// A Table numbers the random 64-bit IDs in an encoding, so that each is spelled
// out once. It only grows, so a copy may be read while the original is in use.
type Table struct {
	words []byte
	index map[uint64]uint64 // empty while a scan is faster
}

const longestScan = 8

// Len is the number of IDs.
func (t *Table) Len() int { return len(t.words) / 8 }

func (t *Table) len() uint64        { return uint64(t.Len()) }
func (t *Table) at(i uint64) uint64 { return binary.LittleEndian.Uint64(t.words[i*8:]) }

// reset empties t, which must have no copy in use.
func (t *Table) reset() { t.truncate(0) }

// truncate is reset, but keeps the first n IDs.
func (t *Table) truncate(n int) {
	t.words = t.words[:8*n]
	clear(t.index)
}

// intern is the number of id, which it adds if it is new.
func (t *Table) intern(id uint64) uint64 {
	n := t.len()
	if n <= longestScan {
		for i := range n {
			if t.at(i) == id {
				return i
			}
		}
	} else {
		if len(t.index) == 0 {
			if t.index == nil {
				t.index = make(map[uint64]uint64)
			}
			for i := range n {
				t.index[t.at(i)] = i
			}
		}
		if i, ok := t.index[id]; ok {
			return i
		}
		t.index[id] = n
	}
	t.words = wire.AppendFixed(t.words, id)
	return n
}

// lookup is the ID numbered i. It fails r if there is none.
func (t *Table) lookup(r *wire.Reader, i uint64) uint64 {
	if i >= t.len() {
		r.Fail()
		return 0
	}
	return t.at(i)
}

// Append appends the encoding of t.
func (t *Table) Append(b []byte) []byte { return t.AppendFrom(b, 0) }

// AppendFrom is Append without the first n IDs.
func (t *Table) AppendFrom(b []byte, n int) []byte {
	return append(wire.AppendUint(b, uint64(t.Len()-n)), t.words[8*n:]...)
}

// Extend gives the IDs of more the next numbers.
func (t *Table) Extend(more Table) {
	t.words = append(t.words, more.words...)
	clear(t.index)
}

// ReadTable reads what Table.Append wrote.
func ReadTable(r *wire.Reader) Table { return Table{words: r.Take(8 * r.Count())} }
