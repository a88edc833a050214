package store

import (
	"slices"

	"atoll/internal/data/record"
)

// Orphans are no part of the join, so a disk keeps them in chunks of their own, which no peer is sent.
// Such a chunk is this byte, which begins no other, and then a chunk whose entries have only losers.
const orphanChunk = 0x80

// DroppedLosers reports whether a join has dropped a loser since the last TakeOrphans. It takes no lock.
func (s *Store) DroppedLosers() bool { return s.history.orphans.dropped.Load() }

// TakeOrphans gives, as chunks for Reload, the orphans that were caught since its last call.
func (s *Store) TakeOrphans() [][]byte {
	if !s.DroppedLosers() {
		return nil
	}
	s.mu.lock()
	t := &s.history.orphans
	caught := slices.DeleteFunc(t.unsaved, func(o orphan) bool { return !t.has(o) })
	t.unsaved = nil
	t.dropped.Store(false)
	s.mu.unlock()
	return packOrphans(caught)
}

// AllOrphans gives every orphan, as chunks for Reload.
func (s *Store) AllOrphans() [][]byte { return packOrphans(s.listOrphans()) }

func (s *Store) listOrphans() (all []orphan) {
	stripe := s.mu.read()
	for _, key := range s.history.orphans.keys {
		for _, loser := range s.history.orphans.byKey[key] {
			all = append(all, orphan{key, loser})
		}
	}
	all = append(all, s.watchedMidway()...)
	stripe.RUnlock()
	return all
}

func packOrphans(all []orphan) (chunks [][]byte) {
	var out chunkWriter
	defer out.release()
	for i, o := range all {
		out.add(record.Entry{Dot: o.loser.Dot, Key: []byte(o.key), Hidden: []record.Sibling{o.loser}})
		if out.full() || i == len(all)-1 {
			chunks = append(chunks, append([]byte{orphanChunk}, out.finish()...))
		}
	}
	return chunks
}

// Reload is Import for a chunk from the store's own disk, which may be one of orphans or of an image.
func (s *Store) Reload(chunk []byte) error {
	switch {
	case len(chunk) == 0 || chunk[0] < orphanChunk || chunk[0] > packedCellsChunk:
		return s.Import(chunk)
	case chunk[0] != orphanChunk:
		return s.reloadImage(chunk[0], chunk[1:])
	}
	return readChunk(chunk[1:], func(entries []record.Entry) {
		s.mu.lock()
		defer s.mu.unlock()
		for _, e := range entries {
			for _, loser := range e.Hidden {
				if o := (orphan{string(e.Key), loser.Clone()}); !s.history.orphans.has(o) {
					s.history.orphans.add(o)
				}
			}
			s.suspectKey(e.Key)
		}
	})
}

// suspectKey has listings find a key, or a row, that has got an orphan by no join.
func (s *Store) suspectKey(key []byte) {
	hash := s.states.hash(key)
	if s.states.suspect(hash, key); record.IsRow(key) && s.states.state(key).Written() {
		s.unpack(hash, key)
		s.change(record.Owner(key), func(m *members) { s.suspectRow(m, key, true) })
	}
}

// KeepAllLosers makes an orphan of every loser that a join drops, or ends that. It is for a replay,
// which cannot tell which of them were listed.
func (s *Store) KeepAllLosers(on bool) {
	s.mu.lock()
	defer s.mu.unlock()
	s.history.orphans.keepAll = on
}

// DiscardOrphans forgets those that TakeOrphans would give, and the losers that might have become some. It is for a replay.
func (s *Store) DiscardOrphans() {
	s.mu.lock()
	defer s.mu.unlock()
	t := &s.history.orphans
	t.listed, t.watched = nil, nil
	for i := range t.unsaved {
		t.archived([]byte(t.unsaved[i].key), &t.unsaved[i].loser)
	}
	t.unsaved = nil
	t.dropped.Store(false)
}
