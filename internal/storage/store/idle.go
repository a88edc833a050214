package store

import (
	"math/bits"
	"sync/atomic"

	"atoll/internal/data/record"
)

// idleKeys has the keys with a life that shows nothing, by what they wait for. Each change of a key makes it
// record.NotHeld, and only a host's Tidier moves it on. So a key that an absent node holds costs no further look.
type idleKeys [record.HeldAway + 1]countedRows

type countedRows struct {
	rowSet
	len atomic.Int64
}

// note is told of each change to a key.
func (k *idleKeys) note(row int, idle bool) {
	if idle {
		k.put(row, record.NotHeld)
	} else {
		k.remove(row)
	}
}

func (k *idleKeys) put(row int, hold record.Hold) {
	if !k[hold].has(row) {
		k.remove(row)
		k[hold].add(row)
		k[hold].len.Add(1)
	}
}

func (k *idleKeys) remove(row int) {
	for i := range k {
		if k[i].has(row) {
			k[i].remove(row)
			k[i].len.Add(-1)
		}
	}
}

// release has the keys under a hold looked at again.
func (k *idleKeys) release(hold record.Hold) {
	from, to := &k[hold], &k[record.NotHeld]
	for i, word := range from.rowSet {
		if word != 0 {
			to.add(i*64 + bits.TrailingZeros64(word))
			to.rowSet[i] |= word
		}
	}
	from.rowSet = nil
	to.len.Add(from.len.Swap(0))
}

func (k *idleKeys) any(hold record.Hold) bool { return k[hold].len.Load() > 0 }

// HasIdleLives reports whether any key has a life that shows nothing. It takes no lock.
func (s *Store) HasIdleLives() bool {
	k := &s.states.idle
	return k.any(record.NotHeld) || k.any(record.HeldHere) || k.any(record.HeldAway)
}

// AwaitsRoll reports whether a Tidier has found one that a roll call may let go. It takes no lock.
func (s *Store) AwaitsRoll() bool { return s.states.idle.any(record.HeldHere) }
