package record

import (
	"encoding/binary"
	"math/bits"

	"atoll/internal/data/wire"
)

// A Table numbers the random 64-bit IDs in an encoding, so that each is spelled
// out once. It only grows, so a copy may be read while the original is in use.
type Table struct {
	words []byte
	// index is a hash table of numbers plus one, and empty while a scan is faster. A map takes several times the cache.
	index []uint32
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
	t.index = t.index[:0]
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
		if uint64(len(t.index)) < 2*n {
			t.reindex()
		}
		slot := t.slot(id)
		if *slot != 0 {
			return uint64(*slot - 1)
		}
		*slot = uint32(n + 1)
	}
	t.words = wire.AppendFixed(t.words, id)
	return n
}

// slot is the place in the index that has id, or would get it.
func (t *Table) slot(id uint64) *uint32 {
	for i := int(Digest(0).With(id) >> 33); ; i++ {
		if slot := &t.index[i&(len(t.index)-1)]; *slot == 0 || t.at(uint64(*slot-1)) == id {
			return slot
		}
	}
}

func (t *Table) reindex() {
	t.index = append(t.index[:0], make([]uint32, 2<<bits.Len64(t.len()))...)
	for i := range t.len() {
		*t.slot(t.at(i)) = uint32(i + 1)
	}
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
	t.index = t.index[:0]
}

// ReadTable reads what Table.Append wrote.
func ReadTable(r *wire.Reader) Table { return Table{words: r.Take(8 * r.Count())} }
