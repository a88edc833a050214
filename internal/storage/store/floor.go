package store

import (
	"slices"
	"sync/atomic"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// floors has the mesh's floor, which is made of notes that hosts write.
type floors struct {
	noted *record.Floor // nil for none
	// inForce is the part of it that the store has taken in. Any other record in it may yet be news.
	inForce atomic.Pointer[record.Floor]
	behind  atomic.Bool // they differ

	expected frontier.Frontier // see Expect
	freed    freedTimes
	unlogged atomic.Pointer[record.Floor] // see UnloggedFloor
}

func (f *floors) get() *record.Floor {
	if floor := f.inForce.Load(); floor != nil {
		return floor
	}
	return record.NoFloor
}

func (f *floors) add(note *record.Sibling) {
	r := wire.NewReader(note.Held())
	if floor := record.ReadFloor(r); r.Done() == nil {
		if own := f.unlogged.Load(); own != nil && floor.Late.Covers(own.Late) {
			f.unlogged.Store(nil)
		}
		if f.noted != nil {
			floor = floor.Join(f.noted)
		}
		f.noted = floor
		f.behind.Store(true)
	}
}

func (f *floors) enforce(held frontier.Frontier) {
	if !f.behind.Load() {
		return
	}
	old, next := f.get(), *f.noted
	next.Records = next.Records.Intersect(held).Union(old.Records)
	next.SetPartial(next.Partial.Intersect(held).Union(old.Partial))
	lacksRecords := !slices.Equal(next.Records, f.noted.Records)
	f.behind.Store(lacksRecords || !next.OfRows().Covers(f.noted.Partial))
	if lacksRecords && next.Era == old.Era {
		next.Lag = next.MissingSince() - old.MissingSince()
	}
	if next.Times != old.Times || next.Lag != old.Lag || next.Era != old.Era || !old.Late.Covers(next.Late) || !slices.Equal(next.Records, old.Records) ||
		!slices.Equal(next.Partial, old.Partial) {
		f.inForce.Store(&next)
	}
}

// outlived is record.Floor.Outlived, for any state that is Above the floor.
func (f *floors) outlived(key []byte, s, held record.State) (rest record.State, losers []record.Sibling) {
	floor := f.get()
	if len(floor.Records) == 0 || held.Written() {
		return s, nil
	}
	if !record.IsRow(key) {
		return floor.Outlived(s, held, func() int64 { return f.freed.of(key) })
	}
	// The table would take the new members of a site that was founded apart for removed ones. A stream's rows have rules of their own.
	if f.freed.listed == nil || isStreamRow(key) {
		return s, nil
	}
	return floor.Outlived(s, held, func() int64 { return f.freed.listed[record.DigestOf(key)] })
}

func isStreamRow(row []byte) bool {
	t, _, _ := record.SplitRowKey(row)
	return t == record.TypeStream
}

// lift keeps a key's version from falling as s is joined to held. It cannot wait for a host's record.
func (f *floors) lift(key []byte, s, held record.State) {
	if held.Written() || held.Covers(s) {
		return
	}
	if by := f.get().Lift(s, held); by != nil && !record.IsRow(key) {
		f.noted = f.noted.Join(by)
		f.inForce.Store(f.get().Join(by))
		f.unlogged.Store(&record.Floor{Late: f.noted.Late})
	}
}

// UnloggedFloor is what this store has added to the floor, until a record has brought that to all. It may be nil, and takes no lock.
func (s *Store) UnloggedFloor() *record.Floor { return s.history.floors.unlogged.Load() }

func (f *floors) export(x *export) {
	if f.noted == nil {
		return
	}
	for partial := range slices.Chunk(f.noted.Partial, record.FloorRanges) {
		x.addNote(record.OfFloor, unlogged((&record.Floor{Partial: partial}).Append(nil)))
	}
	piece := *f.noted
	piece.Partial = nil
	for rest := piece.Records; ; {
		n := min(len(rest), record.FloorRanges)
		piece.Records, rest = rest[:n], rest[n:]
		if x.addNote(record.OfFloor, unlogged(piece.Append(nil))); len(rest) == 0 {
			return
		}
	}
}

// unlogged holds a note whose record is none in particular.
func unlogged(note []byte) record.Sibling {
	return record.Holding(record.Write{Dot: frontier.Dot{Origin: numberOrigin, Seq: 1}}, note)
}

// Floor is the floor in force. The pointer changes only when it does. It takes no lock.
func (s *Store) Floor() *record.Floor { return s.history.floors.get() }

// Holds tells the store which records it has taken in whole. It must come before anyone else is told.
func (s *Store) Holds(held frontier.Frontier) {
	s.collections.held.Store(&held)
	if f := &s.history.floors; f.behind.Load() {
		s.mu.lock()
		defer s.mu.unlock()
		f.enforce(held)
	}
}

// Expect says what the store will hold once the parcel that is about to be imported has been.
func (s *Store) Expect(held frontier.Frontier) {
	s.mu.lock()
	defer s.mu.unlock()
	s.history.floors.expected = held
}

// LendJoined is Lend, joined with a state from another node, which may still have writes that are in the floor.
// One that has lost to a freed delete is left for the merge to bring, so that no write builds on it.
func (s *Store) LendJoined(l *Loan, key []byte, other record.State) record.State {
	defer s.mu.read().RUnlock()
	own := s.states.lend(l, key)
	if other.IsZero() {
		return own
	}
	other = s.Floor().Above(other, own)
	_, losers := s.history.floors.outlived(key, other, own)
	return record.Join(own, other.Unseen(losers))
}
