package store

import (
	"cmp"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

const (
	// shelfTime is the span of stamps that are dropped together.
	shelfTime = record.NoteSpan
	keepTime  = record.KeepTime
	// crowdedBytes is well over what a host admits, so only starts and merges get a store there.
	crowdedBytes = 128 << 20
)

// notes holds the notes of one topic until their window has passed. Nodes drop
// them at different moments, so they are no part of the fingerprint.
type notes []*shelf

type shelf struct {
	*pool
	end int64 // its stamps are in the minute before this
	// popped is the part of its bytes that pops have answered with. Those were values, so they count in the store, and use up no IDs.
	popped int64
	idling
	counting
}

// records spans, in each log, those that its notes came in.
func (s *shelf) records() (all frontier.Frontier) {
	spans := map[frontier.Origin]frontier.Range{}
	for i := range s.entries.len {
		by := s.entries.at(i).by
		span, met := spans[by.Origin]
		if !met {
			span = frontier.Range{Origin: by.Origin, First: by.Seq}
		}
		span.First, span.Last = min(span.First, by.Seq), max(span.Last, by.Seq)
		spans[by.Origin] = span
	}
	for _, span := range spans {
		all = all.Add(span)
	}
	return all
}

// Notes and receipts expire by the boot clock, since the mesh clock can leap, and
// even fall back, when all nodes restart. Each start then renews them, so once
// there are too many their stamps count too, and dropped stands in for those that go.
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

func (n *notes) add(key []byte, note *record.Sibling, by frontier.Dot, overdue bool) {
	end := note.Stamp - note.Stamp%shelfTime + shelfTime
	i := slices.IndexFunc(*n, func(s *shelf) bool { return s.end == end })
	if i < 0 {
		i, *n = len(*n), append(*n, &shelf{pool: newPool(), end: end, counting: counting{overdue: overdue}})
	}
	if p, digest := (*n)[i], digestOfEntry(key, note, by); !p.has(digest, by, note.Dot) {
		if note.Counts() {
			n.noteCount(p, key, note.Dot.Origin)
		}
		p.add(digest, key, note, by)
		p.popped += int64(note.PoppedBytes())
		p.overdue = p.overdue && overdue
	}
}

func (n *notes) expire(now time.Duration) {
	*n = slices.DeleteFunc(*n, func(s *shelf) bool { return s.idle(now, uint64(s.entries.len)) > keepTime })
}

// thin drops a crowded store's longest idle shelves, if they are old by the mesh clock.
func (n *notes) thin(meshTime int64, d *dropped) {
	if n.bytes() <= crowdedBytes {
		return
	}
	*n = slices.DeleteFunc(*n, func(s *shelf) bool { return s.overdue })
	slices.SortStableFunc(*n, func(a, b *shelf) int { return cmp.Or(cmp.Compare(a.since, b.since), cmp.Compare(a.end, b.end)) })
	for n.bytes() > crowdedBytes && meshTime-(*n)[0].end > keepTime.Milliseconds() {
		d.addShelf((*n)[0])
		*n = slices.Delete(*n, 0, 1)
	}
}

func (h *history) addNote(topic record.Topic, key []byte, note *record.Sibling, by frontier.Dot) {
	switch topic {
	case record.OfID:
		h.ids.add(key, note, by, h.overdue.Has(by))
	case record.OfName:
		h.names.add(key, note, by, false)
	case record.OfOverdue:
		h.overdue = h.overdue.Union(frontier.Read(wire.NewReader(note.Held())))
	case record.OfReceipts:
		h.receipts.add(note)
	case record.OfTaking:
		h.takings.add(key, note, by)
	case record.OfHorizon:
		h.raiseHorizon(note)
	case record.OfFloor:
		h.floors.add(note)
	case record.OfAbsences:
		h.absences.add(note)
	case record.OfSurvivors:
		h.survivors.add(note)
	case record.OfFreed:
		h.floors.freed.addSlots(note)
	case record.OfFreedKeys:
		h.floors.freed.addListed(note)
	case record.OfDropped:
		h.dropped.add(note)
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
		if !p.overdue {
			found = p.appendLosers(found, key, record.Horizon{})
		}
	}
	return record.NotesIn(found)
}

// NoteBytes is the memory that the notes of IDs take, and those of names, until they are overdue.
func (s *Store) NoteBytes() (ids, names int64) {
	defer s.mu.read().RUnlock()
	return s.history.ids.bytes(), s.history.names.bytes()
}

// Footprint is all the memory that the store takes, with its notes.
func (s *Store) Footprint() int64 {
	ids, names := s.NoteBytes()
	return s.Stats().Bytes + ids + names + s.overdueBytes()
}

func (n notes) bytes() (sum int64) {
	for _, p := range n {
		if !p.overdue {
			sum += p.bytes - p.popped
		}
	}
	return sum
}

// poppedBytes is the memory in copies of what pops have taken.
func (h *history) poppedBytes() int64 {
	sum := h.takings.bytes
	for _, p := range h.ids {
		if !p.overdue {
			sum += p.popped
		}
	}
	return sum
}

// ExpireNotes drops the notes and receipts that have had their time.
func (s *Store) ExpireNotes(now time.Duration, meshTime int64) {
	s.mu.lock()
	defer s.mu.unlock()
	h := &s.history
	h.dropped.expire(now)
	h.ids.expire(now)
	h.ids.thin(meshTime, &h.dropped)
	h.names.expire(now) // never early: they are few, and a fence must outlast its request
	h.receipts.expire(now, meshTime, &h.dropped)
	h.takings.expire(now, meshTime)
}

// ExportNotes is Export for the notes, which Export leaves out.
func (s *Store) ExportNotes(have frontier.Frontier, emit func(chunk []byte) error) error {
	x := export{store: s, have: have, emit: emit}
	defer x.out.release()
	stripe := s.mu.read()
	h := &s.history
	h.horizon.export(&x)
	h.floors.export(&x)
	h.absences.export(&x)
	if note, needed := h.dropped.note(have); needed {
		x.addNote(record.OfDropped, note)
	}
	if slices.ContainsFunc(h.ids, func(on *shelf) bool { return on.overdue }) {
		x.addNote(record.OfOverdue, unlogged(h.overdue.Append(nil)))
	}
	shelves, books, takings := slices.Concat(h.ids, h.names), slices.Clone(h.receipts), h.takings.entries(have)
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
	for _, e := range takings {
		x.out.add(e)
		if err := x.emitIfFull(); err != nil {
			return err
		}
	}
	for _, b := range books {
		if err := x.book(b); err != nil {
			return err
		}
	}
	return x.flush()
}

func (x *export) addNote(topic record.Topic, note record.Sibling) {
	x.out.add(record.Entry{Dot: note.Dot, Key: topic.Key(), Hidden: []record.Sibling{note}})
}
