package store

import (
	"sync/atomic"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// A node that nobody waited for may have renewed a collection whose life the others have dropped. Their chores then wipe its cells,
// which no copy can take in again. So they go to the history. A DEL's chores wipe cells too, and only the rest of the merge tells which it was.
type renewed struct {
	waiting []renewedRow
	any     atomic.Bool
}

type renewedRow struct {
	key    []byte
	cells  []record.Sibling
	needs  frontier.Frontier // the records that bring the head
	missed frontier.Frontier // see record.Head.LostToDrop
}

// noteWiped comes before the join of an entry that Wipes a row.
func (s *Store) noteWiped(hash uint64, e *record.Entry) {
	slot, rest := s.states.find(hash, e.Key)
	held := s.collections.held.Load()
	if slot == nil || held == nil {
		return
	}
	row, exists := s.states.decode(&s.states.coder, rest)
	if !exists {
		return
	}
	cells := s.headOver(e.Key).RetimedCells(row.ReplacedBy(e.State))
	if len(cells) == 0 {
		return
	}
	var floor frontier.Frontier
	if noted := s.history.floors.noted; noted != nil {
		floor = noted.OfRows()
	}
	t := &s.history.renewed
	t.waiting = append(t.waiting, renewedRow{append([]byte{}, e.Key...), cells, e.State.Past().Union(floor), floor.Minus(*held)})
	t.any.Store(true)
}

// ListRenewed makes orphans of such cells, as far as their merges have ended. It does one short turn, and takes no lock if there are none.
func (s *Store) ListRenewed() {
	t := &s.history.renewed
	if !t.any.Load() {
		return
	}
	s.mu.lock()
	defer s.mu.unlock()
	held := *s.collections.held.Load()
	for range min(len(t.waiting), 8*entriesPerTurn) {
		row := t.waiting[0]
		if t.waiting[0], t.waiting = (renewedRow{}), t.waiting[1:]; held.Covers(row.needs) {
			s.listRenewed(row)
		} else {
			t.waiting = append(t.waiting, row)
		}
	}
	t.any.Store(len(t.waiting) > 0)
}

func (s *Store) listRenewed(row renewedRow) {
	for _, cell := range row.cells {
		if loser, ok := s.headOver(row.key).LostToDrop(cell, row.missed); ok && !hasDot(s.history.inMemory(row.key), &loser) {
			s.history.orphans.catch(row.key, loser)
			s.unpack(s.states.hash(row.key), row.key)
			s.change(record.Owner(row.key), func(m *members) { s.suspectRow(m, row.key, true) })
		}
	}
}
