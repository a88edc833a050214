package cache

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"iter"
	"time"
)

// A generation maps keys to encoded states. It has no pointers, and a look for a key that
// is not there, which is the usual case, touches one cache line. Its entries lie end to end:
//
//	time (8 bytes), key length (4), room for the state (4), key, state and perhaps slack
//
// Most entries are never looked for. So add only appends one, and they are indexed in
// thousands. One at a time, each would wait for memory that no processor has in its cache.
type generation struct {
	entries []byte
	slots   []slot // a power of two of them, at most half in use
	keys    int
	added   int // bytes at the end of entries, not yet indexed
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

// add is put, but for the index. Entries grow in large steps up to limit, since small ones leave much garbage.
func (g *generation) add(key, state []byte, at time.Duration, limit int) {
	size := headBytes + len(key) + len(state)
	if need, room := len(g.entries)+size, limit*33/32; need > cap(g.entries) && need < room {
		for room/8 > need {
			room /= 8
		}
		g.entries = append(make([]byte, 0, room), g.entries...)
	}
	g.appendEntry(key, state, at, 0)
	g.added += size
}

// index takes in what was added. Each entry moves down over those that repeated a key.
func (g *generation) index() {
	added := generation{entries: g.entries}
	g.entries, g.added = g.entries[:len(g.entries)-g.added], 0
	for next := len(g.entries); next < len(added.entries); {
		head, key, state := added.entry(uint32(next + headBytes))
		gap := next - len(g.entries)
		next += headBytes + len(key) + len(state)
		g.set(key, state, timeIn(head), gap)
	}
}

func timeIn(head []byte) time.Duration { return time.Duration(binary.LittleEndian.Uint64(head)) }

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

// get returns a state that is valid until the next change, or nil.
func (g *generation) get(key []byte) (state []byte, at time.Duration) {
	if g.index(); g.keys == 0 {
		return nil, 0
	}
	s := g.slot(hashOf(key), key)
	if s.end == 0 {
		return nil, 0
	}
	head, _, state := g.entry(s.end)
	return state, timeIn(head)
}

func (g *generation) put(key, state []byte, at time.Duration) {
	g.index()
	g.set(key, state, at, len(state))
}

func (g *generation) set(key, state []byte, at time.Duration, mostSlack int) {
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
		slack = min(len(state)/4, mostSlack) // a state that keeps growing then leaves few copies behind
	}
	*s = slot{hash, uint32(len(g.entries) + headBytes)}
	g.appendEntry(key, state, at, slack)
}

func (g *generation) appendEntry(key, state []byte, at time.Duration, slack int) {
	b := binary.LittleEndian.AppendUint64(g.entries, uint64(at))
	b = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(b, uint32(len(key))), uint32(len(state)+slack))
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
		g.index()
		for end := uint32(headBytes); int(end) <= len(g.entries); {
			_, key, state := g.entry(end)
			if g.slot(hashOf(key), key).end == end && !yield(key) {
				return
			}
			end += uint32(len(key) + len(state) + headBytes)
		}
	}
}

// copies yields every entry, also those that a later one has replaced.
func (g *generation) copies() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, state []byte) bool) {
		for end := uint32(headBytes); int(end) <= len(g.entries); {
			_, key, state := g.entry(end)
			if !yield(key, state) {
				return
			}
			end += uint32(len(key) + len(state) + headBytes)
		}
	}
}
