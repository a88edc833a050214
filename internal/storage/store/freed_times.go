package store

import (
	"slices"

	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// freedTimes is all that is left of freed markers, for the writes of a forgotten node that returns. It has a fixed size.
// Each key raises a few slots to the stamp of its delete, or past the base of its ended value,
// so the least of a key's slots is never too early.
// It may be too late, and stores may differ in that. A write then goes to the history, though it need not have.
//
//	note = for each slot in use: its distance from the last, and that of its stamp
type freedTimes []int64

const freedSlots, slotsPerKey, slotsPerNote = 1 << 16, 3, 4096

func slotsOf(key []byte) (slots [slotsPerKey]int) {
	digest := record.DigestOf(key)
	for i := range slots {
		slots[i], digest = int(digest%freedSlots), digest/freedSlots
	}
	return slots
}

func (t *freedTimes) raise(slot int, stamp int64) {
	if *t == nil {
		*t = make(freedTimes, freedSlots)
	}
	(*t)[slot] = max((*t)[slot], stamp)
}

// note is told of each change to a key's state.
func (t *freedTimes) note(key []byte, before, after record.State) {
	if after.Written() {
		return
	}
	gone, ok := before.Gone()
	if !ok {
		return
	}
	for _, slot := range slotsOf(key) {
		t.raise(slot, gone.Stamp)
	}
	if gone.Era != 0 {
		for _, slot := range slotsOf(eraKey(key)) {
			t.raise(slot, gone.Era)
		}
	}
}

// eraKey has the slots for the era of a count that began after an expiry, and has ended too.
func eraKey(key []byte) []byte { return append(slices.Clip(key), "\xffera"...) }

func (t freedTimes) gone(key []byte) record.Gone {
	return record.Gone{Stamp: t.of(key), Era: t.of(eraKey(key))}
}

// of is 0 only for a key that has never been freed.
func (t freedTimes) of(key []byte) int64 {
	if t == nil {
		return 0
	}
	slots := slotsOf(key)
	least := t[slots[0]]
	for _, slot := range slots[1:] {
		least = min(least, t[slot])
	}
	return least
}

func (t *freedTimes) add(note *record.Sibling) {
	var slot uint64
	var stamp int64
	for r := wire.NewReader(note.Held()); r.Len() > 0; {
		if slot, stamp = slot+r.Uint(), stamp+r.Int(); r.Err() != nil || slot >= freedSlots {
			return
		}
		t.raise(int(slot), stamp)
	}
}

// ExportFreedTimes emits them. It must follow an export of the states, which may have lost markers meanwhile.
func (s *Store) ExportFreedTimes(emit func(chunk []byte) error) error {
	stripe := s.mu.read()
	times := slices.Clone(s.history.floors.freed)
	stripe.RUnlock()
	x := export{store: s, emit: emit}
	defer x.out.release()
	for first := 0; first < len(times); first += slotsPerNote {
		var note []byte
		lastSlot, lastStamp := 0, int64(0)
		for slot := first; slot < first+slotsPerNote; slot++ {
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
	if x.out.empty() {
		return nil
	}
	return emit(x.out.finish())
}

// FreedAt is no earlier than any delete of key whose marker has been freed.
func (s *Store) FreedAt(key []byte) int64 {
	defer s.mu.read().RUnlock()
	return s.history.floors.freed.of(key)
}
