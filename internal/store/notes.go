package store

import (
	"cmp"
	"slices"
	"time"

	"atoll/internal/frontier"
	"atoll/internal/record"
)

const (
	// shelfTime is the span of stamps that are dropped together.
	shelfTime = int64(time.Minute / time.Millisecond)
	// keepTime has a margin for the time that a command spends on its way.
	keepTime     = record.Window + time.Minute
	crowdedBytes = 64 << 20
)

// notes holds the notes of one topic until their window has passed. Nodes drop
// them at different moments, so they are no part of the fingerprint.
type notes []*shelf

type shelf struct {
	*pool
	end int64 // its stamps are in the minute before this
	idling
}

// Notes and receipts expire by the boot clock, since the mesh clock can leap, and
// even fall back, when all nodes restart. Each start then renews them, so once
// there are many their stamps count too. That never takes a store out of being
// crowded, which is so the sign, even after a restart, that it may have dropped some early.
type idling struct {
	size  uint64
	since time.Duration
}

// idle is how long size has stayed the same.
func (i *idling) idle(now time.Duration, size uint64) time.Duration {
	if size != i.size {
		*i = idling{size, now}
	}
	return now - i.since
}

func (n *notes) add(key []byte, note *record.Sibling, by frontier.Dot) {
	end := note.Stamp - note.Stamp%shelfTime + shelfTime
	i := slices.IndexFunc(*n, func(s *shelf) bool { return s.end == end })
	if i < 0 {
		i, *n = len(*n), append(*n, &shelf{pool: newPool(), end: end})
	}
	if p, digest := (*n)[i], digestOfEntry(key, note, by); !p.has(digest, by, note.Dot) {
		p.add(digest, key, note, by)
	}
}

func (n *notes) expire(now time.Duration, meshTime int64) {
	*n = slices.DeleteFunc(*n, func(s *shelf) bool { return s.idle(now, uint64(s.entries.len)) > keepTime })
	spare := n.bytes() - crowdedBytes
	if spare <= 0 {
		return
	}
	// Only the longest idle go, so those that stay outlast the time that they had left.
	slices.SortStableFunc(*n, func(a, b *shelf) int { return cmp.Or(cmp.Compare(a.since, b.since), cmp.Compare(a.end, b.end)) })
	for s := (*n)[0]; s.bytes < spare && meshTime-s.end > keepTime.Milliseconds(); s = (*n)[0] {
		spare, *n = spare-s.bytes, slices.Delete(*n, 0, 1)
	}
}

// Crowded reports whether the store may have dropped IDs, or receipts, before their time.
func (s *Store) Crowded(t record.Topic) bool {
	defer s.mu.read().RUnlock()
	if t == record.OfReceipts {
		return len(s.history.receipts) > crowdedBooks
	}
	return s.history.ids.bytes() > crowdedBytes
}

func (h *history) addNote(topic record.Topic, key []byte, note *record.Sibling, by frontier.Dot) {
	switch topic {
	case record.OfID:
		h.ids.add(key, note, by)
	case record.OfName:
		h.names.add(key, note, by)
	case record.OfReceipts:
		h.receipts.add(note)
	case record.OfHorizon:
		h.raiseHorizon(note)
	}
}

// Notes lists what is known of an ID or a name.
func (s *Store) Notes(key []byte) []record.Note {
	defer s.mu.read().RUnlock()
	shelves := s.history.ids
	if record.TopicOf(key) == record.OfName {
		shelves = s.history.names
	}
	var found []record.Sibling
	for _, p := range shelves {
		found = p.appendLosers(found, key)
	}
	return record.NotesIn(found)
}

// NoteBytes is the memory that the notes of IDs take, and those of names.
func (s *Store) NoteBytes() (ids, names int64) {
	defer s.mu.read().RUnlock()
	return s.history.ids.bytes(), s.history.names.bytes()
}

func (n notes) bytes() (sum int64) {
	for _, p := range n {
		sum += p.bytes
	}
	return sum
}

// ExpireNotes drops the notes and receipts that have had their time.
func (s *Store) ExpireNotes(now time.Duration, meshTime int64) {
	s.mu.lock()
	defer s.mu.unlock()
	s.history.ids.expire(now, meshTime)
	s.history.names.expire(now, meshTime)
	s.history.receipts.expire(now, meshTime)
}

// ExportNotes is Export for the notes, which Export leaves out.
func (s *Store) ExportNotes(have frontier.Frontier, emit func(chunk []byte) error) error {
	x := export{store: s, have: have, emit: emit}
	defer x.out.release()
	stripe := s.mu.read()
	h := &s.history
	if !have.Has(h.horizon.Dot) && h.horizon.Stamp > 0 {
		x.addNote(record.OfHorizon, h.horizon)
	}
	shelves, books := slices.Concat(h.ids, h.names), slices.Clone(h.receipts)
	sizes := make([]int, len(shelves))
	for i, p := range shelves {
		sizes[i] = p.entries.len
	}
	stripe.RUnlock()

	for n, p := range shelves {
		if err := x.pass(sizes[n], func(i int) bool { return x.loserLocked(p.pool, i) }); err != nil {
			return err
		}
	}
	for _, b := range books {
		if err := x.book(b); err != nil {
			return err
		}
	}
	if x.out.empty() {
		return nil
	}
	return emit(x.out.finish())
}

func (x *export) addNote(topic record.Topic, note record.Sibling) {
	x.out.add(record.Entry{Dot: note.Dot, Key: topic.Key(), Hidden: []record.Sibling{note}})
}
