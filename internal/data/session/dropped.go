package session

import (
	"cmp"
	"slices"
)

// Dropped is a Bloom filter of the overwrites that a token has had no room for. They share the highest of their floors.
// It lists its words that are not empty, in order, and is never changed in place.
//
//	word = droppedMark | its number | bits
type Dropped []uint64

const (
	droppedMark            = 6 << 60 // between every SealableID and every Seal
	droppedWords, wordBits = 64, 52
	// unnamed is the hash under which Overwrites has that floor. It sorts first.
	unnamed = 0
)

func wordOf(hash uint32) uint64 {
	word := droppedMark | uint64(hash%droppedWords)<<wordBits
	for hash, n := hash/droppedWords, 0; n < 3; hash, n = hash/wordBits, n+1 {
		word |= 1 << (hash % wordBits)
	}
	return word
}

func (d Dropped) find(word uint64) (int, bool) {
	return slices.BinarySearchFunc(d, word, func(a, b uint64) int { return cmp.Compare(a>>wordBits, b>>wordBits) })
}

func (d Dropped) has(word uint64) bool {
	i, found := d.find(word)
	return found && d[i]&word == word
}

func (d Dropped) with(words ...uint64) Dropped {
	for _, word := range words {
		if i, found := d.find(word); !found {
			d = slices.Concat(d[:i], Dropped{word}, d[i:])
		} else if !d.has(word) {
			d = slices.Concat(d[:i], Dropped{d[i] | word}, d[i+1:])
		}
	}
	return d
}

// split gives the floor of those that were dropped, and the others.
func (o Overwrites) split() (ofDropped int64, named Floors) {
	if len(o) == 0 || o[0].Key != unnamed {
		return 0, Floors(o)
	}
	return o[0].Floor, Floors(o[1:])
}

func (t *Token) addOverwrites(more ...KeyFloor) {
	t.Overwrites = Overwrites(Floors(t.Overwrites).with(more...))
	floor, named := t.Overwrites.split()
	kept, dropped := named.highest(maxOverwrites)
	for _, k := range dropped {
		floor, t.Dropped = max(floor, k.Floor), t.Dropped.with(wordOf(k.Key))
	}
	if len(dropped) > 0 {
		t.Overwrites = Overwrites(kept.with(KeyFloor{unnamed, floor}))
	}
}

// Recalling is t with the overwrites of a key that it may have dropped. Until the session moves, its node has them all.
func (t Token) Recalling(key []byte) Token {
	if len(t.Dropped) == 0 || len(t.Left) == 0 {
		return t
	}
	floor, _ := t.Overwrites.split()
	for _, name := range [][]byte{key, valueOf(key), deadlineOf(key), membersOf(key)} {
		if t.Dropped.has(wordOf(longHashOf(name))) {
			t.Overwrites = t.Overwrites.With(name, floor)
		}
	}
	return t
}
