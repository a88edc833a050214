package store

import (
	"cmp"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

const (
	// maxOverdueBytes bounds the notes that wait for a merge after their window: about 120,000.
	maxOverdueBytes = 16 << 20
	// leastShelfBytes is charged for a small shelf, since each one slows the keeper that gets it.
	leastShelfBytes = 8 << 10
	// twinsAtOnce is after how many IDs, or keys of theirs, a call of Uncounts stops.
	twinsAtOnce = 512
	// It also stops once it has read states of this size, or has ops that will log states of this size.
	mostCountedBytes, mostUncountedBytes = 8 << 20, 1 << 20
)

// counting is what a shelf knows of its increments, which another island may have run too; see record/twins.go.
type counting struct {
	counter frontier.Origin // of the first one; 0 if there is none
	several bool            // other origins have some too
	twins   []string        // the IDs that came here as the second or a later one
	overdue bool            // the window has passed, so only a merge has a use for it
}

// near yields the shelves that can have a twin of a note on s.
func (n notes) near(s *shelf) func(func(*shelf) bool) {
	return func(yield func(*shelf) bool) {
		for _, other := range n {
			if max(other.end-s.end, s.end-other.end) <= keepTime.Milliseconds() && other.counter != 0 && !yield(other) {
				return
			}
		}
	}
}

// noteCount comes before the note of an increment is added to s. One origin never runs an ID twice, so a calm mesh looks nothing up.
func (n notes) noteCount(s *shelf, key []byte, by frontier.Origin) {
	for other := range n.near(s) {
		if (other.several || other.counter != by) && slices.ContainsFunc(other.appendLosers(nil, key, record.Horizon{}), func(note record.Sibling) bool { return note.Counts() }) {
			s.twins = append(s.twins, string(key))
			break
		}
	}
	s.counter = cmp.Or(s.counter, by)
	s.several = s.several || s.counter != by
}

// Uncounts gives the ops that take twins back, for some of the IDs that have any. Pass next to the next call.
// It looks again for as long as it has the notes, since a merge can bring a twin into the total later.
func (s *Store) Uncounts(from int) (ops []record.Op, next int) {
	defer s.mu.read().RUnlock()
	size, looked, byKey := 0, 0, map[string]int{}
	states := map[string]record.Counted{} // a key with many corrections is slow to decode and to join
	read, logged := 0, 0                  // these leave the first key out, so that a huge one still gets many corrections at once
	for _, on := range s.history.ids {
		skipped := min(max(from-next, 0), len(on.twins))
		next += skipped
		for _, id := range on.twins[skipped:] {
			var found []record.Sibling
			for other := range s.history.ids.near(on) {
				found = other.appendLosers(found, []byte(id), record.Horizon{})
			}
			needed := slices.DeleteFunc(record.UncountOps(record.NotesIn(found), s.hidesWrite), func(op record.Op) bool {
				looked++
				if _, met := states[string(op.Key)]; !met {
					state := s.states.state(op.Key)
					read += count(len(states) > 0) * state.Size()
					states[string(op.Key)] = state.Counted()
				}
				return !states[string(op.Key)].NeedsUncount(op)
			})
			if len(ops) > 0 && len(ops)+len(needed) > record.MaxOps { // one ID's go together, so that no read shows half of a transfer
				return ops, next
			}
			for _, op := range needed {
				if i, met := byKey[string(op.Key)]; met {
					ops[i].Match, ops[i].Several = append(ops[i].Match, op.Match...), ops[i].Several || op.Several
				} else {
					logged += count(len(ops) > 0) * states[string(op.Key)].Size()
					byKey[string(op.Key)], ops = len(ops), append(ops, op)
				}
				size += op.Size()
			}
			if next++; max(next-from, looked) >= twinsAtOnce || size > record.MaxValueBytes/2 || read > mostCountedBytes || logged > mostUncountedBytes {
				return ops, next
			}
		}
	}
	return ops, 0
}

// hidesWrite reports whether a key is a row whose value lacks one of its increments.
func (s *Store) hidesWrite(key []byte, write frontier.Dot) bool {
	if !record.IsRow(key) {
		return false
	}
	t, owner, _ := record.SplitRowKey(key)
	head := s.states.state(owner).Head()
	return head.LeavesOut(t, s.states.state(key), write)
}

// HoldCounts keeps the notes of increments past their window, unless every write up to their time is settled.
// They then last for another window, in which the merge can fetch them. The oldest go first if they
// take more than the other notes leave of room. Call it before each ExpireNotes.
func (s *Store) HoldCounts(now time.Duration, settled, room int64) {
	s.mu.lock()
	defer s.mu.unlock()
	ids := &s.history.ids
	var overdue []*shelf
	for _, on := range *ids {
		if on.counter != 0 && on.end > settled && (on.overdue || on.idle(now, uint64(on.entries.len)) > keepTime) {
			on.overdue, on.since = true, now
		}
		if on.overdue {
			overdue = append(overdue, on)
		}
	}
	slices.SortFunc(overdue, func(a, b *shelf) int { return cmp.Compare(b.end, a.end) })
	room = min(maxOverdueBytes, room-ids.bytes())
	for _, on := range overdue {
		if room -= max(on.bytes, leastShelfBytes); room < 0 {
			*ids = slices.DeleteFunc(*ids, func(s *shelf) bool { return s.overdue && s.end <= on.end })
			return
		}
	}
}

func (s *Store) overdueBytes() (sum int64) {
	defer s.mu.read().RUnlock()
	for _, on := range s.history.ids {
		if on.overdue {
			sum += on.bytes
		}
	}
	return sum
}
