package order

import (
	"bytes"
	"hash/maphash"
	"iter"
	"runtime"

	"atoll/internal/data/record"
)

const (
	leastPending = 16
	// A larger ring is given up when it empties.
	maxIdlePending = 16 << 10
)

// pending holds the states that are ordered and not yet in the store. They leave
// in the order in which they came, so they lie in a ring, and each hash chain runs
// from new to old. A chain ends at the first position that has left: nothing is unlinked.
// No result depends on the hash's seed.
type pending struct {
	seed        maphash.Seed
	ring        []pendingState // a power of two of them
	heads       []uint64       // as many: the newest position of each chain
	first, next uint64         // positions, from 1
	lent        *record.Place  // for the next state
	spare       []*record.Place

	// The rows before rowsTo are also chained by their collections. That waits for the first query, so plain writes pay nothing.
	rowsTo  uint64
	lastRow map[string]uint64
}

type pendingState struct {
	key       []byte
	state     record.State
	place     *record.Place // of state, or nil
	seq       uint64
	hash      uint64
	previous  uint64 // in its chain
	oldHead   uint64 // of that
	rowBefore uint64 // of its collection
}

func newPending() *pending {
	p := &pending{seed: maphash.MakeSeed(), first: 1, next: 1, lastRow: map[string]uint64{}}
	p.rebuild(leastPending)
	return p
}

func (p *pending) at(position uint64) *pendingState { return &p.ring[position&uint64(len(p.ring)-1)] }

// get lends the newest state of key, or the zero state.
func (p *pending) get(key []byte) record.State {
	hash := maphash.Bytes(p.seed, key)
	for position := p.heads[hash&uint64(len(p.heads)-1)]; position >= p.first; {
		e := p.at(position)
		if e.hash == hash && bytes.Equal(e.key, key) {
			return e.state
		}
		position = e.previous
	}
	return record.State{}
}

// rowsOf yields the keys of the rows under a key, from the newest back to a position.
func (p *pending) rowsOf(key []byte, from uint64) iter.Seq[[]byte] {
	for p.rowsTo = max(p.rowsTo, p.first); p.rowsTo < p.next; p.rowsTo++ {
		if e := p.at(p.rowsTo); record.IsRow(e.key) {
			owner := string(record.Owner(e.key))
			e.rowBefore, p.lastRow[owner] = p.lastRow[owner], p.rowsTo
		}
	}
	return func(yield func([]byte) bool) {
		for at := p.lastRow[string(key)]; at >= max(from, p.first) && yield(p.at(at).key); {
			at = p.at(at).rowBefore
		}
	}
}

// unchain takes a state that is leaving out of its collection's chain, if it starts that.
func (p *pending) unchain(position uint64) {
	e := p.at(position)
	if !record.IsRow(e.key) {
		return
	}
	if owner := record.Owner(e.key); p.lastRow[string(owner)] == position && e.rowBefore < p.first {
		delete(p.lastRow, string(owner))
	} else if p.lastRow[string(owner)] == position {
		p.lastRow[string(owner)] = e.rowBefore
	}
}

// prefetch lets the waits for the chains of several keys overlap.
func (p *pending) prefetch(keys [][]byte) {
	var touched uint64
	for _, key := range keys {
		touched += p.at(p.heads[maphash.Bytes(p.seed, key)&uint64(len(p.heads)-1)]).hash
	}
	runtime.KeepAlive(touched)
}

// place is memory for the next state that is added. It is used again once that has left.
func (p *pending) place() *record.Place {
	if last := len(p.spare) - 1; p.lent == nil && last >= 0 {
		p.lent, p.spare = p.spare[last], p.spare[:last]
	} else if p.lent == nil {
		p.lent = new(record.Place)
	}
	return p.lent
}

// add keeps key and state. Each seq must be greater than the last.
func (p *pending) add(key []byte, state record.State, seq uint64) {
	if int(p.next-p.first) == len(p.ring) {
		p.rebuild(2 * len(p.ring))
	}
	p.link(pendingState{key: key, state: state, place: p.lent, seq: seq, hash: maphash.Bytes(p.seed, key)})
	p.lent = nil
}

func (p *pending) link(e pendingState) {
	head := &p.heads[e.hash&uint64(len(p.heads)-1)]
	e.previous, e.oldHead = *head, *head
	if last := p.at(*head); *head >= p.first && last.hash == e.hash && bytes.Equal(last.key, e.key) {
		e.previous = last.previous // or a hot key would make its chain long
	}
	*p.at(p.next), *head = e, p.next
	p.next++
}

func (p *pending) rebuild(size int) {
	old := *p
	p.ring, p.heads, p.next = make([]pendingState, size), make([]uint64, size), p.first
	for position := old.first; position < old.next; position++ {
		p.link(*old.at(position))
	}
}

// dropThrough lets go of the states up to seq.
func (p *pending) dropThrough(seq uint64) {
	for ; p.first < p.next && p.at(p.first).seq <= seq; p.first++ {
		e := p.at(p.first)
		if p.first < p.rowsTo {
			p.unchain(p.first)
		}
		if e.place != nil && len(p.spare) < maxIdlePending {
			*e.place, p.spare = record.Place{}, append(p.spare, e.place)
		}
		*e = pendingState{}
	}
	if p.first == p.next && len(p.ring) > maxIdlePending {
		p.rebuild(leastPending)
	}
}

// takeBack undoes the adding of seq and of all later ones.
func (p *pending) takeBack(seq uint64) {
	for p.first < p.next && p.at(p.next-1).seq >= seq {
		if p.next--; p.next < p.rowsTo {
			p.rowsTo = p.next
			p.unchain(p.next)
		}
		e := p.at(p.next)
		p.heads[e.hash&uint64(len(p.heads)-1)], *e = e.oldHead, pendingState{}
	}
}
