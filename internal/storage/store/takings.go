package store

import (
	"maps"
	"slices"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// takings has the last note of each connection's blocked pops; see collection.Taking.
type takings struct {
	byKey   map[string]taking
	bytes   int64
	sweepAt time.Duration
}

type taking struct {
	note record.Sibling
	by   frontier.Dot
}

func (t *taking) size() int64 {
	const inMap = 256
	return inMap + int64(len(t.note.Held()))
}

func (ts *takings) add(key []byte, note *record.Sibling, by frontier.Dot) {
	if old, has := ts.byKey[string(key)]; has {
		if collection.RankOfTaking(note) <= collection.RankOfTaking(&old.note) {
			return
		}
		ts.bytes -= old.size()
	} else if ts.byKey == nil {
		ts.byKey = map[string]taking{}
	}
	t := taking{note.Clone(), by}
	ts.byKey[string(key)], ts.bytes = t, ts.bytes+t.size()
}

// expire leaves each start as long as an ID has, since the mesh clock can leap then.
func (ts *takings) expire(now time.Duration, meshTime int64) {
	if ts.sweepAt != 0 && now >= ts.sweepAt {
		for key, t := range ts.byKey {
			if meshTime-t.note.Stamp > collection.TakingKept.Milliseconds() {
				ts.bytes -= t.size()
				delete(ts.byKey, key)
			}
		}
	}
	if now >= ts.sweepAt {
		ts.sweepAt = now + keepTime
	}
}

// entries gives those that a holder of have may lack. They outlive the lock.
func (ts *takings) entries(have frontier.Frontier) (entries []record.Entry) {
	for _, key := range slices.Sorted(maps.Keys(ts.byKey)) {
		if t := ts.byKey[key]; !have.Has(t.by) {
			entries = append(entries, record.Entry{Dot: t.by, Key: []byte(key), Hidden: []record.Sibling{t.note}})
		}
	}
	return entries
}

// Taking is the last note under a key of that topic. It holds nothing if there is none.
func (s *Store) Taking(key []byte) record.Sibling {
	defer s.mu.read().RUnlock()
	return s.history.takings.byKey[string(key)].note
}

// OpenTakings lists the notes whose members may have reached nobody, in no order.
func (s *Store) OpenTakings() (notes []record.Sibling) {
	defer s.mu.read().RUnlock()
	for _, t := range s.history.takings.byKey {
		if collection.RankOfTaking(&t.note).IsOpen() {
			notes = append(notes, t.note)
		}
	}
	return notes
}

func (s *Store) takingBytes() int64 {
	defer s.mu.read().RUnlock()
	return s.history.takings.bytes
}
