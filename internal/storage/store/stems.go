package store

import (
	"bytes"

	"atoll/internal/data/glob"
	"atoll/internal/data/wire"
)

const (
	maxStems            = 256
	leastStem, mostStem = 3, 64
)

// stems are the beginnings that keys share, such as "bed:north:", so that a cell
// needs only a number for one. They go to the first keys that come, and never change.
// A cell holds its key as
//
//	length of the tail × 2 + (1 if it has a stem), the stem's number if so, tail
type stems struct {
	list    []string
	numbers map[string]byte
}

// stemOf ends at the last separator before any digit, since an ID most often starts with one.
func stemOf(key []byte) []byte {
	end := 0
	for i, b := range key[:min(len(key), mostStem)] {
		if '0' <= b && b <= '9' {
			break
		} else if b == ':' || b == '/' {
			end = i + 1
		}
	}
	return key[:end]
}

// appendKey appends key as a cell holds it.
func (s *stems) appendKey(b, key []byte) []byte {
	stem := stemOf(key)
	number, known := s.numbers[string(stem)]
	if !known {
		if number = byte(len(s.list)); !s.add(stem) {
			return append(wire.AppendUint(b, uint64(len(key))<<1), key...)
		}
	}
	tail := key[len(stem):]
	return append(append(wire.AppendUint(b, uint64(len(tail))<<1|1), number), tail...)
}

// add gives a stem the next number, if it is worth one and one is left.
func (s *stems) add(stem []byte) bool {
	if len(stem) < leastStem || len(s.list) == maxStems {
		return false
	}
	if s.numbers == nil {
		s.numbers = map[string]byte{}
	}
	s.list = append(s.list, string(stem))
	s.numbers[s.list[len(s.list)-1]] = byte(len(s.list) - 1)
	return true
}

// readKey appends the key that appendKey wrote, from bytes that may be malformed.
func (s *stems) readKey(key []byte, r *wire.Reader) []byte {
	n := r.Uint()
	if n&1 != 0 {
		if number := int(r.Byte()); number < len(s.list) {
			key = append(key, s.list[number]...)
		} else {
			r.Fail()
		}
	}
	return append(key, r.Take(int(n>>1))...)
}

// A splitKey is a key in the two parts in which the store has it.
type splitKey struct {
	stem string
	tail []byte
}

// cutKey splits off what appendKey wrote.
func (s *stems) cutKey(b []byte) (key splitKey, rest []byte) {
	n, rest := cutLength(b)
	if n&1 != 0 {
		key.stem, rest = s.list[rest[0]], rest[1:]
	}
	key.tail = rest[:n>>1]
	return key, rest[n>>1:]
}

// anyStem stands for a key with none. The last stem has this number too, and so is taken for none.
const anyStem = maxStems - 1

// stemAt gives the number of the stem of a row's key.
func (t *states) stemAt(row int) byte {
	if n, rest := cutLength(t.cell(t.rows.at(row).at)[rowBytes:]); n&1 != 0 {
		return rest[0]
	}
	return anyStem
}

// A stemFilter tells by their stems that some keys match no pattern. It judges each stem once.
type stemFilter [maxStems]struct{ judged, excluded bool }

func (f *stemFilter) excludes(stem byte, of *stems, match *glob.Set) bool {
	if !f[stem].judged {
		f[stem].judged, f[stem].excluded = true, stem != anyStem && !match.MayStartWith(of.list[stem])
	}
	return f[stem].excluded
}

func (k splitKey) len() int { return len(k.stem) + len(k.tail) }

func (k splitKey) append(b []byte) []byte { return append(append(b, k.stem...), k.tail...) }

func (k splitKey) equals(key []byte) bool {
	return len(key) == k.len() && bytes.Equal(key[len(k.stem):], k.tail) && string(key[:len(k.stem)]) == k.stem
}
