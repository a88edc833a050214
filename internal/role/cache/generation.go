package cache

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"iter"
	"runtime"
	"time"
)

// A generation maps keys to encoded states. It has no pointers, and a look for a key that
// is not there, which is the usual case, touches one cache line. Its entries lie end to end:
//
//	time (8 bytes), key length (4), room for the state (4), key, state and perhaps slack
type generation struct {
	entries []byte
	slots   []slot // a power of two of them, at most half in use
	keys    int
}

type slot struct{ hash, end uint32 } // end is where the entry's head ends; 0 if the slot is free

const (
	headBytes = 16
	slotBytes = 24 // for a key, on average
)

var keySeed = maphash.MakeSeed()

func hashOf(key []byte) uint32 { return uint32(maphash.Bytes(keySeed, key)) }

func (g *generation) bytes() int { return len(g.entries) + slotBytes*g.keys }

// emptied is an empty generation in the memory of g.
func (g *generation) emptied(limit int) generation {
	clear(g.slots)
	return generation{entries: emptied(g.entries, limit*5/4), slots: g.slots}
}

// expect comes before puts of keys, whose states take size bytes. It loads their slots, so that the waits
// for memory overlap. And it grows in large steps up to limit, since small ones leave much garbage.
func (g *generation) expect(keys [][]byte, size, limit int) {
	var hashes [32]uint32
	for i, key := range keys {
		if size += headBytes + len(key); i < len(hashes) {
			hashes[i] = hashOf(key)
		}
	}
	var touched uint32
	for i := 0; g.keys > 0 && i < min(len(keys), len(hashes)); i++ {
		touched += g.slots[hashes[i]&uint32(len(g.slots)-1)].end
	}
	runtime.KeepAlive(touched) // or the compiler would drop the loads
	if size += len(g.entries); size > cap(g.entries) && size < limit {
		for limit/8 > size {
			limit /= 8
		}
		g.entries = append(make([]byte, 0, limit), g.entries...)
	}
}

// entry splits the entry whose head ends at end.
func (g *generation) entry(end uint32) (head, key, state []byte) {
	head, rest := g.entries[end-headBytes:end], g.entries[end:]
	keyBytes, room := binary.LittleEndian.Uint32(head[8:]), binary.LittleEndian.Uint32(head[12:])
	return head, rest[:keyBytes], rest[keyBytes : keyBytes+room]
}

// slot is that of key, or the free one where it belongs.
func (g *generation) slot(hash uint32, key []byte) *slot {
	for i := hash; ; i++ {
		s := &g.slots[i&uint32(len(g.slots)-1)]
		if s.end == 0 {
			return s
		}
		if s.hash == hash {
			if _, held, _ := g.entry(s.end); bytes.Equal(held, key) {
				return s
			}
		}
	}
}

// get returns a state that is valid until the next put, or nil.
func (g *generation) get(key []byte) (state []byte, at time.Duration) {
	if g.keys == 0 {
		return nil, 0
	}
	s := g.slot(hashOf(key), key)
	if s.end == 0 {
		return nil, 0
	}
	head, _, state := g.entry(s.end)
	return state, time.Duration(binary.LittleEndian.Uint64(head))
}

func (g *generation) put(key, state []byte, at time.Duration) {
	if 2*g.keys >= len(g.slots) {
		g.grow()
	}
	hash := hashOf(key)
	s, slack := g.slot(hash, key), 0
	if s.end == 0 {
		g.keys++
	} else if head, _, room := g.entry(s.end); len(state) <= len(room) {
		binary.LittleEndian.PutUint64(head, uint64(at))
		copy(room, state)
		return
	} else {
		slack = len(state) / 4 // a state that keeps growing then leaves few copies behind
	}
	b := binary.LittleEndian.AppendUint64(g.entries, uint64(at))
	b = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(b, uint32(len(key))), uint32(len(state)+slack))
	*s = slot{hash, uint32(len(b))}
	g.entries = append(append(append(b, key...), state...), make([]byte, slack)...)
}

func (g *generation) grow() {
	old := g.slots
	g.slots = make([]slot, max(2*len(old), 4))
	for _, s := range old {
		for i := s.hash; s.end != 0; i++ {
			if free := &g.slots[i&uint32(len(g.slots)-1)]; free.end == 0 {
				*free = s
				break
			}
		}
	}
}

// all yields each key once, in an order that owes nothing to the hash.
func (g *generation) all() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for end := uint32(headBytes); int(end) <= len(g.entries); {
			_, key, state := g.entry(end)
			if g.slot(hashOf(key), key).end == end && !yield(key) {
				return
			}
			end += uint32(len(key) + len(state) + headBytes)
		}
	}
}
