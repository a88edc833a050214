package session

import "github.com/zeebo/xxh3"

// Overwrites has a floor above each key's last SET or DEL in doubt, for record.Op.Floor.
// Time does not end one, since the write may be in another island for as long as a split
// lasts. So its hash is longer than that of other floors.
type Overwrites Floors

// maxOverwrites is how many a token keeps.
const maxOverwrites = 64

func longHashOf(key []byte) uint32 { return uint32(xxh3.Hash(key)) }

// Of is 0 for a key with no such write.
func (o Overwrites) Of(key []byte) int64 { return Floors(o).by(longHashOf, key) }

// With raises a key's floor.
func (o Overwrites) With(key []byte, floor int64) Overwrites {
	if floor <= 0 {
		return o
	}
	return Overwrites(Floors(o).with(KeyFloor{longHashOf(key), floor}))
}

func (o Overwrites) join(more ...KeyFloor) Overwrites {
	return Overwrites(Floors(o).latest(maxOverwrites, more))
}

// Overwrote follows Doubt or Lost, if the writes may have replaced what some keys held.
func (t Token) Overwrote(keys ...[]byte) Token {
	for _, key := range keys {
		t = t.overwrote(key, key)
	}
	return t
}

// Changed is Overwrote for writes that only count, or change members. Others of that sort need not outrank them.
func (t Token) Changed(keys ...[]byte) Token {
	for _, key := range keys {
		if t.Overwrites.Of(key) < t.floorOf(key) {
			t = t.overwrote(membersOf(key), key)
		}
	}
	return t
}

// Any is Of, with the floor from Changed.
func (o Overwrites) Any(key []byte) int64 {
	if len(o) == 0 {
		return 0
	}
	return max(o.Of(key), o.Of(membersOf(key)))
}

func membersOf(key []byte) []byte { return append([]byte("ÿmembers "), key...) }

func (t Token) floorOf(key []byte) int64 { return max(t.Floor, t.Keys.Of(key)) }

func (t Token) overwrote(name, key []byte) Token {
	t.Overwrites = t.Overwrites.join(Overwrites(nil).With(name, t.floorOf(key))...)
	return t
}
