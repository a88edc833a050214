package store

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// takings has the last note of each connection's blocked pops, from disk format 8; see collection.Taking.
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
			if meshTime-t.note.Stamp > collection.HoldKept.Milliseconds() {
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

// Taken gives the members of a key's open takings, as collection.HeldMember does. Each has a place, which comes after any row's key.
func (s *Store) Taken(key []byte) map[string]collection.Member {
	defer s.mu.read().RUnlock()
	members := map[string]collection.Member{}
	for place, t := range s.history.takings.byKey {
		if taken := collection.ReadTaking(t.note.Held()); bytes.Equal(taken.Key, key) {
			for i, m := range taken.Members {
				members[string(binary.BigEndian.AppendUint32([]byte(place), uint32(i)))] = collection.HeldMember(taken.Type, m, t.note.Write)
			}
		}
	}
	return members
}
