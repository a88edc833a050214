package store

import (
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

const (
	// twinsAtOnce is after how many IDs, or keys of theirs, a call of Next stops.
	twinsAtOnce = 512
	// It also stops once it has read states of this size, or has ops that will log states of this size.
	mostCountedBytes, mostUncountedBytes = 8 << 20, 128 << 10
)

// A Recount is one pass over the IDs that several islands have run. A host makes one
// after another for as long as it has the notes, since a merge can bring a twin into a total later.
type Recount struct {
	// Coming, which may be nil, is as record.Keys.MayChange.
	Coming func(key []byte) bool

	store *Store
	sums  record.Recount
	left  []twinsOn
	met   map[frontier.Dot]bool // a note of each ID that it has added

	held   frontier.Frontier
	states map[string]record.Counted // for one call: a key with many corrections is slow to decode and to join
	read   int                       // their bytes, but for the first, so that a huge key still gets many corrections at once
	losers map[string]*[]record.Sibling
	unread []*Inspection
}

type twinsOn struct {
	shelf *shelf
	ids   []string
}

// BeginRecount gives nil if no ID has twins.
func (s *Store) BeginRecount() *Recount {
	defer s.mu.read().RUnlock()
	var left []twinsOn
	for _, on := range s.history.ids {
		if len(on.twins) > 0 {
			left = append(left, twinsOn{on, on.twins})
		}
	}
	if left == nil {
		return nil
	}
	return &Recount{store: s, left: left, met: map[frontier.Dot]bool{}, losers: map[string]*[]record.Sibling{}}
}

// Done reports whether the pass has looked at every ID.
func (r *Recount) Done() bool { return len(r.left) == 0 }

// MetFullStock reports whether a ledger has had no room for a correction.
func (r *Recount) MetFullStock() bool { return r.sums.Full }

// Next gives the ops that take back the twins of some more IDs. One ID's come together, so that no read shows half of a transfer.
// If turn is not nil, it reads conflicts from the disk, and must have reported true before the next call.
func (r *Recount) Next(held frontier.Frontier) (ops []record.Op, turn func() (done bool)) {
	r.held, r.states, r.read, r.unread = held, map[string]record.Counted{}, 0, nil
	for looked := 0; !r.Done() && looked < twinsAtOnce && r.read <= mostCountedBytes; {
		next := &r.left[0]
		notes := r.notesNear(next.shelf, next.ids[0])
		if looked++; !slices.ContainsFunc(notes, func(n record.Note) bool { return r.met[n.Dot] }) { // a third run lists its ID again
			surplus, ok := record.SurplusOf(notes, recounted{r})
			if !ok {
				turn = r.turn
				break
			}
			if values, bytes := r.sums.Due(); values > 0 && values+len(surplus) > record.MaxOps || values > 2 && bytes > mostUncountedBytes {
				break
			}
			r.sums.Add(surplus)
			looked += max(len(surplus)-1, 0)
			for i := range notes {
				r.met[notes[i].Dot] = true
			}
		}
		if next.ids = next.ids[1:]; len(next.ids) == 0 {
			r.left = r.left[1:]
		}
		looked = max(looked, len(r.states))
	}
	r.states = nil
	return r.sums.Ops(), turn
}

func (r *Recount) notesNear(on *shelf, id string) []record.Note {
	defer r.store.mu.read().RUnlock()
	var found []record.Sibling
	for other := range r.store.history.ids.near(on) {
		found = other.appendLosers(found, []byte(id), record.Horizon{})
	}
	return record.NotesIn(found)
}

func (r *Recount) turn() (done bool) {
	if r.unread[0].Turn() {
		r.unread = r.unread[1:]
	}
	return len(r.unread) == 0
}

// recounted is a Recount as record.Keys.
type recounted struct{ *Recount }

func (r recounted) Holds(d frontier.Dot) bool { return r.held.Has(d) }

func (r recounted) MayChange(key []byte) bool { return r.Coming != nil && r.Coming(key) }

func (r recounted) Counted(key []byte) record.Counted {
	c, met := r.states[string(key)]
	if !met {
		state := r.store.State(key)
		if record.IsRow(key) {
			t, _, _ := record.SplitRowKey(key)
			state = r.HeadOver(key).Shown(t, state)
		}
		c, r.read = state.Counted(), r.read+count(len(r.states) > 0)*state.Size()
		r.states[string(key)] = c
	}
	return c
}

func (r recounted) HeadOver(row []byte) *record.Head {
	return new(r.store.State(record.Owner(row)).Head())
}

// Losers gives what it could read of a damaged history. The next pass tries again.
func (r recounted) Losers(key []byte) (_ []record.Sibling, read bool) {
	found := r.losers[string(key)]
	if found == nil {
		if !r.store.MayHaveHistory(key) && !r.store.State(key).Forked() {
			return nil, true
		}
		i := r.store.BeginInspection(key, Part{Count: true})
		found = new([]record.Sibling)
		if i.counters, i.members, r.losers[string(key)] = found, nil, found; !i.Short() || !i.Turn() {
			r.unread = append(r.unread, i)
		}
	}
	return *found, len(r.unread) == 0
}
