package store

import (
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"

	"github.com/cespare/xxhash/v2"
)

// MaxParts is the most parts that the keys can be divided into.
const MaxParts = 256

// partOf is in the disk format: a part replaces the one before it, so both must have the same keys.
func partOf(key []byte, parts int) int { return int(xxhash.Sum64(key) % uint64(parts)) }

// A Division is the keys that a store had at some time, in parts of about equal size.
type Division struct {
	store *Store
	parts int
	ofRow []uint8
}

// Divide reads every key, in short turns.
func (s *Store) Divide(parts int) Division {
	t, x := &s.states, export{store: s}
	stripe := s.mu.read()
	d := Division{s, parts, make([]uint8, t.rows.len)}
	stripe.RUnlock()
	_ = x.pass(len(d.ofRow), func(row int) bool { // it emits nothing, so it cannot fail
		if row%groupSize == 0 {
			t.prefetchFrom(row)
		}
		if !t.unused.has(row) {
			x.key = t.keyAt(x.key, uint32(row))
			d.ofRow[row] = uint8(partOf(x.key, parts))
		}
		return true
	})
	return d
}

// ExportUnsealedHistory gives what ExportUnsealed does, but for the keys.
func (s *Store) ExportUnsealedHistory(emit func(chunk []byte) error) error {
	return s.export(nil, 0, false, nil, emit)
}

// Export emits the states and orphans of one part, as chunks for Reload.
func (d Division) Export(part int, emit func(chunk []byte) error) error {
	var rows []uint32
	for row, of := range d.ofRow {
		if int(of) == part {
			rows = append(rows, uint32(row))
		}
	}
	x := export{store: d.store, emit: emit}
	defer x.out.release()
	err := x.listedRows(rows, func(x *export, row int) {
		if x.key = d.store.states.keyAt(x.key, uint32(row)); partOf(x.key, d.parts) == part { // the row may have a new key
			x.stateLocked(row)
		}
	})
	if err == nil {
		err = x.flush()
	}
	orphans := slices.DeleteFunc(d.store.listOrphans(), func(o orphan) bool { return partOf([]byte(o.key), d.parts) != part })
	for _, chunk := range packOrphans(orphans) { // after the states, which may have dropped some meanwhile
		if err == nil {
			err = emit(chunk)
		}
	}
	return err
}

// SkipKnown is for a replay over parts that are newer than their checkpoint. known has the records that each was written
// after. Until it is called with nil, Join leaves out the states of those records: the part lacks the markers that were freed
// meanwhile, so an older state could bring its key back. No other goroutine may be using the store.
func (s *Store) SkipKnown(known []frontier.Frontier) { s.known = known }

func (s *Store) withoutKnown(entries []record.Entry) []record.Entry {
	if s.known == nil {
		return entries
	}
	var news []record.Entry
	for _, e := range entries {
		if e.State.Within(s.known[partOf(e.Key, len(s.known))]) {
			e.State = record.State{}
		}
		if !isNoOp(&e) {
			news = append(news, e)
		}
	}
	return news
}
