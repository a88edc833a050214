package store

import (
	"encoding/binary"
	"sync/atomic"

	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

const (
	blockRows   = 32
	shelfBlocks = 256
)

// deadlines finds the keys with a life whose time has come, at 8 bytes for a block of rows. It has a time before which
// nothing is due in each block, and in each shelf of blocks. Writes only lower those times, and a Sweep makes them exact.
type deadlines struct {
	blocks, shelves []soonest
	timed           atomic.Int64 // keys that have a deadline
	given           uint64       // deadlines that keys have gained, ever
}

// soonest is a deadline, or 0 for none.
type soonest int64

func (s *soonest) lower(to int64) {
	if to != 0 && (*s == 0 || to < int64(*s)) {
		*s = soonest(to)
	}
}

func (s soonest) due(now int64) bool { return record.Due(int64(s), now) }

// note is told of each change to a row.
func (d *deadlines) note(row int, before, after int64) {
	if before == after {
		return
	}
	d.timed.Add(int64(count(after != 0) - count(before != 0)))
	if after == 0 {
		return
	}
	d.given += uint64(count(before == 0))
	block := row / blockRows
	for len(d.blocks) <= block {
		d.blocks, d.shelves = append(d.blocks, make([]soonest, shelfBlocks)...), append(d.shelves, 0)
	}
	d.blocks[block].lower(after)
	d.shelves[block/shelfBlocks].lower(after)
}

// hasDeadline comes between a cell's value and its state, which never starts so, and is followed by the deadline.
const hasDeadline = 0

func (t *states) appendDeadline(b []byte, deadline int64) []byte {
	if deadline == 0 {
		return b
	}
	return wire.AppendInt(append(b, hasDeadline), deadline-t.baseline)
}

// cutDeadline splits what follows a cell's value.
func (t *states) cutDeadline(b []byte) (deadline int64, state []byte) {
	if b[0] != hasDeadline {
		return 0, b
	}
	distance, size := binary.Varint(b[1:])
	return t.baseline + distance, b[1+size:]
}

// deadlineIn reads what follows a cell's key, which may be nil.
func (t *states) deadlineIn(rest []byte) (deadline int64) {
	if rest != nil {
		_, _, rest = cutValue(rest)
		deadline, _ = t.cutDeadline(rest)
	}
	return deadline
}

// Timed is how many keys have a deadline. It takes no lock.
func (s *Store) Timed() int { return int(s.states.deadlines.timed.Load()) }

// Deadline is that of record.State, and whether the key has a value.
func (s *Store) Deadline(key []byte) (deadline int64, exists bool) {
	defer s.mu.read().RUnlock()
	info := s.states.info(key)
	return info.Deadline, info.Exists
}

// MayHaveOverdue takes no lock.
func (s *Store) MayHaveOverdue() bool { return s.Timed() > 0 || s.collections.misstated.Load() > 0 }

// Overdue lists those of some keys that a host must write before they are read: a life still runs though its deadline has come,
// or a merge has changed which lives show.
func (s *Store) Overdue(keys [][]byte, now int64) (overdue [][]byte) {
	defer s.mu.read().RUnlock()
	for _, key := range keys {
		if _, rest := s.states.find(s.states.hash(key), key); record.Due(s.states.deadlineIn(rest), now) || s.isMisstated(key) {
			overdue = append(overdue, key)
		}
	}
	return overdue
}

// Overdue is the same for the entries of a scan. A page of changes only tells of what has been logged.
func (p *Page) Overdue(listing Listing, now int64) (overdue [][]byte) {
	for i := 0; i < len(p.Entries) && (listing == Keys || listing == Sample); i++ {
		if record.Due(p.Entries[i].Due, now) || p.Entries[i].misstated {
			overdue = append(overdue, p.Entries[i].Key)
		}
	}
	return overdue
}

// A Sweep goes round a store for its overdue keys. Its zero value is ready. A store may have only one at a time.
type Sweep struct {
	block int
	given uint64
}

// sweepBlocks keeps a turn near a third of a millisecond, even on a new host, where no block's time is exact.
const sweepBlocks = 256

// Gained is how many keys have got a deadline since the last call.
func (w *Sweep) Gained(s *Store) int {
	defer s.mu.read().RUnlock()
	before := w.given
	if w.given = s.states.deadlines.given; before == 0 || before > w.given { // it is new to this store
		return 0
	}
	return int(w.given - before)
}

// Next lists some overdue keys: fewer than limit and one block of rows. It reports whether
// it has come to the end of the store. The next round gives a key again unless that has ended.
func (w *Sweep) Next(s *Store, now int64, limit int) (keys [][]byte, roundEnded bool) {
	defer s.mu.read().RUnlock() // no other reader uses the times
	t, d := &s.states, &s.states.deadlines
	for read := 0; w.block < len(d.blocks) && read < sweepBlocks+len(keys) && len(keys) < limit; {
		shelf := w.block / shelfBlocks
		end := (shelf + 1) * shelfBlocks
		if !d.shelves[shelf].due(now) {
			w.block = end
			continue
		}
		if d.blocks[w.block].due(now) {
			keys, read = t.sweepBlock(keys, w.block, now), read+1
		}
		if w.block++; w.block == end {
			d.shelves[shelf] = 0
			for _, time := range d.blocks[end-shelfBlocks : end] {
				d.shelves[shelf].lower(int64(time))
			}
		}
	}
	if roundEnded = w.block >= len(d.blocks); roundEnded {
		w.block = 0
	}
	return keys, roundEnded
}

func (t *states) sweepBlock(keys [][]byte, block int, now int64) [][]byte {
	time := &t.deadlines.blocks[block]
	*time = 0
	for row := block * blockRows; row < min((block+1)*blockRows, t.rows.len); row++ {
		if t.unused.has(row) {
			continue
		}
		key, rest := t.key(t.cell(t.rows.at(row).at))
		deadline := t.deadlineIn(rest)
		if time.lower(deadline); record.Due(deadline, now) {
			keys = append(keys, key.append([]byte{}))
		}
	}
	return keys
}
