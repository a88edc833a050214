package store

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

const (
	// Only a freed key's row can tell a slow watcher of its delete. So it stays a little, and longer while anyone reads the changes.
	keptFor, watchedFor = 3 * time.Second, 30 * time.Second
	// reapRows are dropped together, since each lot costs a pass over the sorted rows.
	reapRows = 16 << 10
)

// Markers counts the keys that have no value, and those that have ever come to have none.
func (s *Store) Markers() (now int, ever uint64) {
	defer s.mu.read().RUnlock()
	return s.states.markerCount() + s.collections.awaiting.rows, s.states.markersMade
}

func (t *states) markerCount() int { return t.rows.len - t.unusedRows - t.live }

// Freeable lists the keys whose markers a host may free, from a row on. It looks at so many markers, and gives the next row, or 0 at the end.
// waiting says that some of those markers need a higher floor before they can go. holders may be nil.
func (s *Store) Freeable(from, look int, holders *record.Holders) (keys [][]byte, next int, waiting bool) {
	defer s.mu.read().RUnlock()
	floor := s.Floor()
	next = s.states.eachMarker(from, look, func(row int, state record.State) {
		state = state.Without(s.history.horizon.Horizon)
		frees := floor.Frees(state) || holders != nil && state.Unmissed(holders.Gone)
		if !frees && (waiting || state.Shows() || s.states.replaced(floor, row, state)) {
			return
		}
		if key := s.states.keyAt([]byte{}, uint32(row)); !s.pinned(key) {
			if waiting = true; frees {
				keys = append(keys, key)
			}
		}
	})
	return keys, next, waiting
}

// replaced reports whether a floor says all that the state in a row does.
func (t *states) replaced(by *record.Floor, row int, state record.State) bool {
	return by.Replaces(state) || t.members.has(row) && by.ReplacesRow(state)
}

// UnseenMarkers counts those that have ever been made of which absent nodes may know nothing; see record.State.Unmissed.
func (s *Store) UnseenMarkers() uint64 {
	defer s.mu.read().RUnlock()
	return s.collections.unseenMade
}

// MayHaveHistory is false only if no loser of key is archived, or waits to be. It reads no disk.
func (s *Store) MayHaveHistory(key []byte) bool {
	defer s.mu.read().RUnlock()
	return s.history.mayList(key)
}

func (h *history) mayList(key []byte) bool {
	return h.entries > 0 && h.mayHave(key) || len(h.orphans.byKey[string(key)]) > 0
}

func (t *states) eachMarker(from, look int, visit func(row int, state record.State)) (next int) {
	var coder record.Coder
	for next = t.markers.next(from); next >= 0 && look > 0; {
		rows := make([]uint32, 0, groupSize)
		for ; next >= 0 && len(rows) < min(look, groupSize); next = t.markers.next(next + 1) {
			rows = append(rows, uint32(next))
		}
		look -= len(rows)
		t.prefetchRows(rows)
		for _, row := range rows {
			_, rest := t.key(t.cell(t.rows.at(int(row)).at))
			state, _ := t.decode(&coder, rest)
			visit(int(row), state)
		}
	}
	return max(next, 0)
}

// A reaper drops the keys of which the floor says all.
type reaper struct {
	// lost has the records whose changes may have left no trace in the store.
	lost frontier.Frontier

	// What it is to drop next: the keys under floor, which was in force at a time and a place in the change log.
	floor  *record.Floor
	at     time.Duration
	log    Position
	reaped *record.Floor
}

func (r *reaper) noteLoss(records frontier.Frontier) { r.lost = r.lost.Union(records) }

// ReapDue reports whether Reap has work. The two must not overlap.
func (s *Store) ReapDue(now time.Duration) bool {
	floor := s.Floor()
	if floor == record.NoFloor {
		return false
	}
	s.mu.lock()
	defer s.mu.unlock()
	r, log := &s.states.reaper, &s.states.log
	if r.floor == r.reaped {
		r.floor, r.at, r.log = floor, now, Position{Log: log.id, Next: log.next.Load()}
	}
	return r.floor != r.reaped && (now-r.at >= watchedFor || now-r.at >= keptFor && log.ring == nil)
}

// ReapNow is Reap with no wait, for a store that nobody has read yet.
func (s *Store) ReapNow() {
	s.states.reaper.floor = s.Floor()
	s.Reap()
}

// Reap gives back the memory of freed keys. It works in short turns, and changes no answer.
// It must not run beside an Export that began before the floor came into force.
func (s *Store) Reap() {
	t, r := &s.states, &s.states.reaper
	s.mu.lock()
	floor := r.floor
	r.reaped = floor
	r.noteLoss(floor.Records)
	if r.log.Log == t.log.id && t.log.ring != nil {
		t.log.first = r.log.Next
	}
	s.mu.unlock()
	for from, more := 0, true; more; {
		var rows run
		for more && len(rows) < reapRows {
			stripe := s.mu.read()
			from = t.eachMarker(from, entriesPerTurn, func(row int, state record.State) {
				if t.replaced(floor, row, state) {
					rows = append(rows, uint32(row))
				}
			})
			stripe.RUnlock()
			more = from > 0
		}
		s.dropRows(rows, floor)
	}
}

// dropRows keeps scans out until the sorted rows have lost them too.
func (s *Store) dropRows(rows run, floor *record.Floor) {
	var dropped rowSet
	s.sorted.mu.Lock()
	defer s.sorted.mu.Unlock()
	t, loan := &s.states, new(Loan)
	var key []byte
	for turn := range slices.Chunk(rows, entriesPerTurn) {
		s.mu.lock()
		for i, row := range turn {
			if i%groupSize == 0 {
				t.prefetchRows(turn[i:min(i+groupSize, len(turn))])
			}
			// A key with history stays, since a listing of conflicts goes by rows.
			if key = t.keyAt(key, row); t.replaced(floor, int(row), t.lend(loan, key)) && !s.pinned(key) {
				if t.snapshots.have(int(row)) {
					t.reaper.floor, t.reaper.reaped = nil, nil // so it looks again later
					continue
				}
				if t.drop(int(row), key); record.IsRow(key) && s.collections.byKey[string(record.Owner(key))].suspected() {
					s.change(record.Owner(key), func(m *members) {
						m.suspects.Remove(key)
						m.buried.Remove(key)
					})
				}
				dropped.add(int(row))
			}
		}
		s.mu.unlock()
	}
	if len(dropped) > 0 {
		s.sorted.forget(dropped)
	}
}

func (t *states) drop(row int, key []byte) {
	at := t.rows.at(row).at
	t.index.remove(t.hash(key), at, t.hashAll)
	t.free(at)
	t.markers.remove(row)
	t.suspects.remove(row)
	t.members.remove(row)
	t.idle.remove(row)
	t.reused.remove(row)
	t.unused.add(row)
	t.unusedRows, t.firstUnused = t.unusedRows+1, min(t.firstUnused, row)
	if t.unused.fills(row/listPage*listPage, listPage) {
		t.rows.release(row)
	}
}

// newRow takes the first unused row, or else one more.
func (t *states) newRow() int {
	if t.unusedRows == 0 {
		return t.rows.add(row{})
	}
	number := t.unused.next(t.firstUnused)
	t.unused.remove(number)
	t.rows.restore(number)
	t.unusedRows, t.firstUnused = t.unusedRows-1, number+1
	t.reused.add(number)
	t.snapshots.save(number, []byte{})
	return number
}

// noteMarker is told whether a row has a value, after each change of it.
func (t *states) noteMarker(row int, existed, exists bool) {
	switch {
	case exists && !existed:
		t.markers.remove(row)
	case existed && !exists:
		t.markers.add(row)
		t.markersMade++
	}
}
