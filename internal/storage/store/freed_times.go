package store

import (
	"slices"

	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// freedTimes is all that is left of freed markers, for the writes of a node that returns though nobody waited for it.
// It has the stamp of each key's delete, or one past the base of its ended value.
//
// The latest keys are listed exactly, as far as there is room. The others each raise a few slots of a table, so the
// least of a key's slots is never too early. It may be too late, and stores may differ in that. A write from
// before such deletes can then go to the history, though it need not have.
type freedTimes struct {
	table []int64

	listed  map[record.Digest]int64
	order   []record.Digest // the oldest first
	limited bool
	most    int
}

const (
	freedSlots, slotsPerKey = 1 << 16, 3
	timesPerNote            = 4096
	listedBytes             = 48 // for each key, with the slack of the map
)

func slotsOf(digest record.Digest) (slots [slotsPerKey]int) {
	for i := range slots {
		slots[i], digest = int(digest%freedSlots), digest/freedSlots
	}
	return slots
}

func (t *freedTimes) raise(slot int, stamp int64) {
	if t.table == nil {
		t.table = make([]int64, freedSlots)
	}
	t.table[slot] = max(t.table[slot], stamp)
}

func (t *freedTimes) raiseSlots(digest record.Digest, stamp int64) {
	for _, slot := range slotsOf(digest) {
		t.raise(slot, stamp)
	}
}

func (t *freedTimes) list(digest record.Digest, stamp int64) {
	if t.limited && t.most == 0 {
		t.raiseSlots(digest, stamp)
		return
	}
	if t.listed == nil {
		t.listed = map[record.Digest]int64{}
	}
	earlier, had := t.listed[digest]
	if t.listed[digest] = max(earlier, stamp); !had {
		t.order = append(t.order, digest)
		t.trim(1)
	}
}

// trim moves up to so many of the oldest keys to the table, if the list is too long.
func (t *freedTimes) trim(count int) {
	for ; t.limited && len(t.order) > t.most && count > 0; t.order, count = t.order[1:], count-1 {
		t.raiseSlots(t.order[0], t.listed[t.order[0]])
		delete(t.listed, t.order[0])
	}
	if len(t.order) == 0 {
		t.listed, t.order = nil, nil
	}
}

// LimitFreedList says how much memory the exact list of freed keys may take. Until then it has no limit.
// Call it about once a second, since each call moves only so many keys out.
func (s *Store) LimitFreedList(bytes int64) {
	s.mu.lock()
	defer s.mu.unlock()
	t := &s.history.floors.freed
	t.limited, t.most = true, int(bytes/listedBytes)
	t.trim(rowsPerTurn)
}

// note is told of each change to a key's state.
func (t *freedTimes) note(key []byte, before, after record.State) {
	if after.Written() {
		return
	}
	if stamp, ok := before.GoneSince(); ok {
		t.list(record.DigestOf(key), stamp)
	}
}

// of is 0 only for a key that has never been freed.
func (t *freedTimes) of(key []byte) int64 {
	if t.table == nil && t.listed == nil {
		return 0
	}
	digest := record.DigestOf(key)
	if t.table == nil {
		return t.listed[digest]
	}
	slots := slotsOf(digest)
	least := t.table[slots[0]]
	for _, slot := range slots[1:] {
		least = min(least, t.table[slot])
	}
	return max(least, t.listed[digest])
}

// addSlots reads a note that has, for each slot in use, its distance from the last, and that of its stamp.
func (t *freedTimes) addSlots(note *record.Sibling) {
	var slot uint64
	var stamp int64
	for r := wire.NewReader(note.Held()); r.Len() > 0; {
		if slot, stamp = slot+r.Uint(), stamp+r.Int(); r.Err() != nil || slot >= freedSlots {
			return
		}
		t.raise(int(slot), stamp)
	}
}

// addListed reads one that has, for each key, its digest and the distance of its stamp from the last.
func (t *freedTimes) addListed(note *record.Sibling) {
	var digest uint64
	var stamp int64
	for r := wire.NewReader(note.Held()); r.Len() > 0; {
		if digest, stamp = r.Fixed(), stamp+r.Int(); r.Err() != nil {
			return
		}
		t.list(record.Digest(digest), stamp)
	}
}

// ExportFreedTimes emits them. It must follow an export of the states, which may have lost markers meanwhile.
func (s *Store) ExportFreedTimes(emit func(chunk []byte) error) error {
	x := export{store: s, emit: emit}
	defer x.out.release()
	// The list goes first, since a key can only move from there to the table.
	if err := x.listedKeys(); err != nil {
		return err
	}
	if err := x.freedSlots(); err != nil || x.out.empty() {
		return err
	}
	return emit(x.out.finish())
}

func (x *export) listedKeys() error {
	stripe, t := x.store.mu.read(), &x.store.history.floors.freed
	order := t.order // no element changes
	stripe.RUnlock()
	return x.pass((len(order)+timesPerNote-1)/timesPerNote, func(i int) bool {
		var note []byte
		var last int64
		for _, digest := range order[i*timesPerNote : min((i+1)*timesPerNote, len(order))] {
			if stamp, ok := t.listed[digest]; ok {
				note, last = wire.AppendInt(wire.AppendFixed(note, uint64(digest)), stamp-last), stamp
			}
		}
		x.addNote(record.OfFreedKeys, unlogged(note))
		return true
	})
}

func (x *export) freedSlots() error {
	stripe := x.store.mu.read()
	times := slices.Clone(x.store.history.floors.freed.table)
	stripe.RUnlock()
	for first := 0; first < len(times); first += timesPerNote {
		var note []byte
		lastSlot, lastStamp := 0, int64(0)
		for slot := first; slot < first+timesPerNote; slot++ {
			if stamp := times[slot]; stamp != 0 {
				note = wire.AppendInt(wire.AppendUint(note, uint64(slot-lastSlot)), stamp-lastStamp)
				lastSlot, lastStamp = slot, stamp
			}
		}
		if note != nil {
			x.addNote(record.OfFreed, unlogged(note))
		}
		if err := x.emitIfFull(); err != nil {
			return err
		}
	}
	return nil
}

// FreedAt is no earlier than any delete of key whose marker has been freed.
func (s *Store) FreedAt(key []byte) int64 {
	defer s.mu.read().RUnlock()
	return s.history.floors.freed.of(key)
}
