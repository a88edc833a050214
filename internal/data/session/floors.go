package session

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"atoll/internal/data/wire"
)

// Floors has the least stamp of a write to each of some keys. It is sorted by Key, and never changed in place.
type Floors []KeyFloor

// A KeyFloor is for the keys with one hash. Two that share it cost at worst a needless lift.
type KeyFloor struct {
	Key   uint32
	Floor int64
}

func hashOf(key []byte) uint32 { return uint32(uint16(xxh3.Hash(key))) }

func (f Floors) find(hash uint32) (int, bool) {
	return slices.BinarySearchFunc(f, hash, func(k KeyFloor, hash uint32) int { return cmp.Compare(k.Key, hash) })
}

// Of is 0 for a key with no floor.
func (f Floors) Of(key []byte) int64 { return f.by(hashOf, key) }

func (f Floors) by(hash func([]byte) uint32, key []byte) int64 {
	if len(f) == 0 {
		return 0
	}
	if i, found := f.find(hash(key)); found {
		return f[i].Floor
	}
	return 0
}

// with raises some floors.
func (f Floors) with(more ...KeyFloor) Floors {
	isCopy := false
	for n, k := range more {
		i, found := f.find(k.Key)
		if found && f[i].Floor >= k.Floor {
			continue
		} else if !isCopy {
			f, isCopy = append(make(Floors, 0, len(f)+len(more)-n), f...), true
		}
		if found {
			f[i] = k
		} else {
			f = slices.Insert(f, i, k)
		}
	}
	return f
}

// highest keeps only so many floors.
func (f Floors) highest(most int) Floors {
	for len(f) > most {
		i := slices.Index(f, slices.MinFunc(f, func(a, b KeyFloor) int { return cmp.Compare(a.Floor, b.Floor) }))
		f = slices.Concat(f[:i], f[i+1:])
	}
	return f
}

// above leaves out the floors up to a time.
func (f Floors) above(time int64) (rest Floors) {
	for _, k := range f {
		if k.Floor > time {
			rest = append(rest, k)
		}
	}
	return rest
}

// append gives the floors as distances from a time.
func (f Floors) append(b []byte, from int64) []byte {
	return wire.AppendList(b, f, func(k KeyFloor, b []byte) []byte {
		return wire.AppendInt(wire.AppendUint(b, uint64(k.Key)), k.Floor-from)
	})
}

func readFloors(r *wire.Reader, from int64) Floors {
	return wire.ReadList(r, func(r *wire.Reader) KeyFloor { return KeyFloor{uint32(r.Uint()), from + r.Int()} })
}
